package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// A recipe is the blocks of code under one heading of docs/results.md, by their language or as "payload".
type recipe map[string]string

func readRecipes(t *testing.T) map[string]recipe {
	page, err := os.ReadFile("../../docs/results.md")
	clustertest.Must(t, err)
	block := regexp.MustCompile("(?s)```(?:json )?(\\w+)\n(.*?)```")
	recipes := map[string]recipe{}
	for _, section := range strings.Split(string(page), "\n### ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		recipes[title] = recipe{}
		for _, match := range block.FindAllStringSubmatch(section, -1) {
			recipes[title][match[1]] = match[2]
		}
	}
	return recipes
}

func python(t *testing.T, input []byte, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "python3", args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
	out, err := cmd.Output()
	clustertest.Must(t, err)
	return strings.TrimSpace(string(out))
}

// A kitchen is three SQLite servers that share one partition, and one database with all their rows.
type kitchen struct {
	router  client.Router
	version uint64
	whole   string
}

func startKitchen(t *testing.T) *kitchen {
	const servers, segments = 3, 6
	c := clustertest.Start(t, clustertest.Options{Routers: 1})
	for i := range servers {
		startPython(t, server(i), t.TempDir(), addSidecar(t, c))
	}
	script, err := os.ReadFile("testdata/events.py")
	clustertest.Must(t, err)
	dir := t.TempDir()
	python(t, script, "-", dir, strconv.Itoa(segments))
	clustertest.Settle(t, c)
	var ops []client.Op
	for s := range segments {
		ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{
			Table: "events", Name: strconv.Itoa(s), Start: new(int64(10 * s)), End: new(int64(10*s + 20)), Partition: new(int32(0)),
			URI: fmt.Sprintf("%s/%d.db", dir, s), Replicas: []string{server(s % servers)},
		}})
	}
	return &kitchen{client.Router{URL: c.Node("router:0").URL, HTTP: c.HTTP()}, clustertest.Apply(t, c, ops...), filepath.Join(dir, "all.db")}
}

// ask returns the merged rows of a recipe, for the times from start on.
func (k *kitchen) ask(t *testing.T, r recipe, start int64) json.RawMessage {
	t.Helper()
	q := client.Query{Table: "events", Start: &start, Partitions: []int32{0}, MinVersion: k.version, TimeoutMS: 60_000}
	q.Payload = json.RawMessage(r["payload"])
	clustertest.Must(t, json.Unmarshal([]byte(r["json"]), &q.Merge))
	answer, err := k.router.Query(t.Context(), q)
	clustertest.Must(t, err)
	return answer.Result
}

// finish runs a recipe's Python. With none, the answer is each row's values.
func finish(t *testing.T, r recipe, rows []byte) string {
	const before = "import json, math, sys\nrows = json.load(sys.stdin)\nanswer = [list(r.values()) for r in rows]\n"
	return python(t, rows, "-c", before+r["python"]+"print(json.dumps(answer))")
}

// truth asks the one database, and spells its rows as finish does.
func (k *kitchen) truth(t *testing.T, sql string, start int64) string {
	return python(t, nil, "-c", "import json, sqlite3, sys; print(json.dumps(sqlite3.connect(sys.argv[1]).execute(sys.argv[2]).fetchall()))",
		k.whole, fmt.Sprintf("WITH e AS (SELECT * FROM events WHERE time >= %d) %s", start, sql))
}

// pages follows the recipe for paging to its end, and returns the rows of all pages.
func (k *kitchen) pages(t *testing.T, r recipe, start int64) []byte {
	all := []json.RawMessage{}
	for after := "(0, 0)"; len(all) < 10_000; {
		var page []json.RawMessage
		next := recipe{"payload": strings.Replace(r["payload"], "(0, 0)", after, 1), "json": r["json"]}
		clustertest.Must(t, json.Unmarshal(k.ask(t, next, start), &page))
		if len(page) == 0 {
			break
		}
		if len(page) > 100 {
			t.Fatalf("a page has %d rows", len(page))
		}
		var last struct{ Time, ID int64 }
		clustertest.Must(t, json.Unmarshal(page[len(page)-1], &last))
		all, after = append(all, page...), fmt.Sprintf("(%d, %d)", last.Time, last.ID)
	}
	rows, _ := json.Marshal(all)
	return rows
}

// near compares two numbers, of which want is one database's only value. Anything else must be equal.
func near(got, want string, tolerance float64) bool {
	g, gotErr := strconv.ParseFloat(got, 64)
	w, wantErr := strconv.ParseFloat(strings.Trim(want, "[]"), 64)
	if gotErr != nil || wantErr != nil {
		return got == want || got == "null" && want == "[]"
	}
	return math.Abs(g-w) <= tolerance*math.Abs(w)
}

func TestTheManualsRecipesAgreeWithOneDatabase(t *testing.T) {
	needPython(t)
	const everything, few, pruned = 0, 58, 1000 // starts
	const distinct, topTen = `SELECT count(DISTINCT visitor) FROM e`, `SELECT page, count(*) FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10`
	truths := map[string]struct {
		sql       string
		tolerance float64
	}{
		"An average":                  {`SELECT page, avg(ms) FROM e GROUP BY 1 ORDER BY 1`, 0},
		"A top ten":                   {topTen, 0},
		"Paging by key":               {`SELECT time, id, page, ms FROM e ORDER BY time, id`, 0},
		"A distinct count":            {distinct, 0},
		"An estimated distinct count": {distinct, 3 * 0.016},
		"A percentile":                {`SELECT ms FROM e WHERE ms NOTNULL ORDER BY ms LIMIT 1 OFFSET (SELECT (99 * count(ms) + 99) / 100 - 1 FROM e)`, 0.01},
	}
	k, recipes := startKitchen(t), readRecipes(t)
	if len(recipes) != len(truths) {
		t.Errorf("the manual has %d recipes, and this test %d", len(recipes), len(truths))
	}
	for title, truth := range truths {
		t.Run(title, func(t *testing.T) {
			r := recipes[title]
			for _, start := range []int64{everything, few, pruned} {
				var rows []byte
				switch {
				case title != "Paging by key":
					rows = k.ask(t, r, start)
				case start == everything: // It would take hundreds of pages.
					continue
				default:
					rows = k.pages(t, r, start)
				}
				got, want := finish(t, r, rows), k.truth(t, truth.sql, start)
				t.Logf("from %d: %.50s against %.50s", start, got, want)
				if !near(got, want, truth.tolerance) {
					t.Errorf("from %d: got %.500s, want %.500s", start, got, want)
				}
			}
		})
	}

	t.Run("a percentile may be negative", func(t *testing.T) {
		r := maps.Clone(recipes["A percentile"])
		r["payload"] = strings.ReplaceAll(r["payload"], "ms", "(ms - 50)")
		r["python"] = strings.Replace(r["python"], "0.99", "0.25", 1)
		got := finish(t, r, k.ask(t, r, everything))
		want := k.truth(t, `SELECT ms - 50 FROM e WHERE ms NOTNULL ORDER BY ms LIMIT 1 OFFSET (SELECT (count(ms) + 3) / 4 - 1 FROM e)`, everything)
		if !near(got, want, 0.01) || got[0] != '-' {
			t.Errorf("got %s, want %s", got, want)
		}
	})

	t.Run("servers and the merge agree on nulls and ties", func(t *testing.T) {
		for order, sql := range map[string]string{`"ms"`: "ms, id, page", `"-ms"`: "ms DESC, id, page", `"page","-ms"`: "page, ms DESC, id", `"-page"`: "page DESC, id, ms"} {
			sorted := `"order":[` + order + `],"limit":20}`
			r := recipe{"payload": `{"select":["page","ms","id"],` + sorted, "json": `{` + sorted}
			if got, want := finish(t, r, k.ask(t, r, everything)), k.truth(t, `SELECT page, ms, id FROM e ORDER BY `+sql+` LIMIT 20`, everything); got != want {
				t.Errorf("by %s: got %s, want %s", order, got, want)
			}
		}
	})

	t.Run("a count has one row when every segment is pruned", func(t *testing.T) {
		if got := k.ask(t, recipe{"payload": `{"sum":{"n":"1"}}`, "json": `{"sum":["n"]}`}, pruned); string(got) != `[{"n":null}]` {
			t.Errorf("got %s", got)
		}
	})
}
