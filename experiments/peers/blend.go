package main

// This file runs blend.sql on six cores, in each dialect. One plain DuckDB gives the answers.

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/experiments/peers/mix"
	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

//go:embed blend.sql
var blendText string

// statementsOfKind is how many each kind has. The load goes round them, and no system keeps a result.
const statementsOfKind = 23

type blendKind struct {
	name, zone string
	isHeldOut  bool
	// Each has DuckDB's dialect, and then PostgreSQL's.
	statements [][2]question
}

func readBlend(reference *reference) (kinds []*blendKind) {
	random, chosen := rand.New(rand.NewPCG(*seed, 0)), regexp.MustCompile(*only)
	for i, line := range regexp.MustCompile(`(?m)^([\w-]+)@?(\S*): (.*)`).FindAllStringSubmatch(blendText, -1) {
		k := &blendKind{name: line[1], zone: line[2], isHeldOut: i%3 == 2}
		for _, q := range mix.Draw(random.Uint64(), mix.Kinds, statementsOfKind) {
			start := mix.Start().Add(time.Duration(random.Int64N((mix.Days-7)*86400)) * time.Second)
			length := time.Duration(86400+random.Int64N(6*86400)) * time.Second
			at := func(after time.Duration) string { return "TIMESTAMP '" + start.Add(after).Format(time.DateTime) + "'" }
			within := "ts >= " + at(0) + " AND ts < " + at(length)
			sql := strings.NewReplacer("{where}", fmt.Sprint("tenant = ", q.Tenant, " AND ", within), "{range}", within, "{middle}", at(length/2),
				"{word}", fmt.Sprint(random.IntN(40)), "{n}", fmt.Sprint(1+random.IntN(60))).Replace(line[3])
			k.statements = append(k.statements, [2]question{{sql: sql}, {sql: sql}})
		}
		if chosen.MatchString(k.name) && (*heldOut || !k.isHeldOut) {
			kinds = append(kinds, k)
		}
	}
	inParallel(len(kinds)*statementsOfKind, func(i int) {
		k := kinds[i/statementsOfKind]
		both := &k.statements[i%statementsOfKind]
		both[0].check, both[1].check = reference.check(both[0].sql, k.zone, false), reference.check(both[1].sql, k.zone, true)
	})
	return kinds
}

// reference is one DuckDB with all the rows.
type reference struct {
	db       *duck.DB
	postgres *dialect.PostgreSQL
	columns  map[string][]duck.Column
}

// newReference also writes the lake's small table.
func newReference(lake string) *reference {
	ctx := context.Background()
	r := &reference{db: must(duck.Open(duck.Config{Memory: 8 << 30, Dir: lake})), columns: map[string][]duck.Column{}}
	r.postgres = dialect.New(must(syntax.ListFunctions(ctx, r.db)))
	conn := must(r.db.Connect())
	defer conn.Close()
	check(os.Mkdir(filepath.Join(lake, "countries"), 0o755))
	check(conn.Exec(ctx, "CREATE TABLE events AS FROM "+duck.Text(filepath.Join(lake, "events", "*.parquet"))+" ORDER BY tenant, ts"))
	check(conn.Exec(ctx, "CREATE TABLE countries AS SELECT DISTINCT country, 'r' || ascii(country) % 5 AS region FROM events WHERE country <> 'NO'"))
	check(conn.Exec(ctx, "COPY countries TO "+duck.Text(filepath.Join(lake, "countries", "all.parquet"))))
	for _, table := range []string{"events", "countries"} {
		r.columns[table] = must(conn.Describe(ctx, table))
	}
	return r
}

func (r *reference) check(sql, zone string, inPostgreSQL bool) func(rows) error {
	ctx := context.Background()
	if inPostgreSQL {
		conn := must(r.db.Connect())
		names := dialect.Names{Columns: func(table string) []duck.Column { return r.columns[table] }, Adapt: func(n syntax.Node) (syntax.Node, error) { return n, nil }}
		query := must(r.postgres.Rewrite(ctx, conn, must(syntax.Parse(ctx, conn, must(dialect.Spell(sql)))), names, dialect.InDecimals))
		sql = must(syntax.Print(ctx, conn, query))
		conn.Close()
	}
	want := must(sqltest.Plain(ctx, r.db, sqltest.Query{SQL: sql, Zone: zone})).Rows
	return func(got rows) error {
		if !slices.EqualFunc(got, want, func(got [][]byte, want []string) bool { return slices.EqualFunc(got, want, isSameValue) }) {
			return fmt.Errorf("got %.300q, and not %.300q", fmt.Sprintf("%s", got), fmt.Sprint(want))
		}
		return nil
	}
}

// isSameValue allows for each interface's way to write a number, a time or a boolean.
func isSameValue(got []byte, want string) bool {
	if got == nil || string(got) == want {
		return got != nil || want == sqltest.Null
	}
	if a, err := strconv.ParseFloat(string(got), 64); err == nil {
		b, err := strconv.ParseFloat(want, 64)
		return err == nil && (a == b || strings.Contains(want, ".") && math.Abs(a-b) <= sqltest.Tolerance*math.Abs(b))
	}
	a, isTime := parseTime(string(got))
	b, _ := parseTime(want)
	return isTime && a.Equal(b) || (want == "true" || want == "false") && string(got) == want[:1]
}

func parseTime(text string) (time.Time, bool) {
	for _, zone := range []string{"", "Z07", "Z07:00"} {
		if t, err := time.Parse(time.DateTime+zone, strings.Replace(text, "T", " ", 1)); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// blendRig is a cluster that serves the blend's tables.
type blendRig struct {
	*tidemark
	clients map[string]postgresClient // by zone
	scanned atomic.Int64
}

// systems returns HTTP, and PostgreSQL's protocol and dialect. Each goes through the kinds in turn.
func (b *blendRig) systems(kinds ...*blendKind) []system {
	pick := func(n int) (*blendKind, [2]question) {
		k := kinds[n%len(kinds)]
		return k, k.statements[n/len(kinds)%statementsOfKind]
	}
	read := func(reply []byte) (rows, error) {
		if strings.Contains(string(reply), `"scanned":true`) {
			b.scanned.Add(1)
		}
		return rowsIn("rows")(reply)
	}
	return []system{
		{"HTTP", b.roles(), func(n int) (func() error, error) {
			k, q := pick(n)
			return askHTTP(b.Gateways[0].URL+"/v1/sql", must(json.Marshal(map[string]string{"sql": q[0].sql, "time_zone": k.zone})), read, q[0].check)
		}},
		{"Postgres", b.roles(), func(n int) (func() error, error) {
			k, q := pick(n)
			return b.clients[k.zone].ask(q[1])
		}},
	}
}

// ask sends so many queries, from some clients at once.
func (b *blendRig) ask(s system, clients, queries int) *tally {
	b.scanned.Store(0)
	var sent atomic.Int64
	return measure(s, func(ask func(time.Time)) {
		var all sync.WaitGroup
		for range clients {
			all.Go(func() {
				for sent.Add(1) <= int64(queries) {
					ask(time.Now())
				}
			})
		}
		all.Wait()
	})
}

// report returns the number of answers over HTTP that were scanned.
func (b *blendRig) report(title string, kinds []*blendKind, rounds int) (scanned int64) {
	for i, s := range b.systems(kinds...) {
		t := b.ask(s, 16, len(kinds)*rounds)
		fmt.Printf("  %-18s %-8s %5.0f/s  %v", title, s.name, t.rate(), t)
		if i == 0 {
			scanned = b.scanned.Load()
			fmt.Printf("; %d%% scanned", 100*scanned/int64(max(1, len(t.right))))
		}
		fmt.Println()
	}
	return scanned
}

func runBlend() {
	lake := folder("blend")
	check(mix.Generate(*seed, *mixRows).Write(lake, mixOrder()))
	kinds := readBlend(newReference(lake))
	for _, build := range *builds {
		b := &blendRig{tidemark: startPinnedSQL(build, lake, "events=ts"), clients: map[string]postgresClient{}}
		for _, k := range kinds {
			if _, ok := b.clients[k.zone]; !ok {
				b.clients[k.zone] = connect(b.Gateways[0].Postgres + "&timezone=" + url.QueryEscape(cmp.Or(k.zone, "UTC")))
			}
		}
		fmt.Printf("\n%s, on %d %s rows of seed %d, at a load average of %.0f\n", b.name, *mixRows, mixOrder(), *seed, loadAverage())
		// Servers decode columns meanwhile, so this goes on for as long as more is scanned.
		for last, scanned := int64(-1), b.report("cold", kinds, 3); scanned > max(last, 0); {
			last, scanned = scanned, b.report("warming", kinds, statementsOfKind)
		}
		for range *runs {
			for title, isHeldOut := range map[string]bool{"seen": false, "held out": true} {
				if part := slices.DeleteFunc(slices.Clone(kinds), func(k *blendKind) bool { return k.isHeldOut != isHeldOut }); len(part) > 0 {
					b.report(title, part, statementsOfKind)
				}
			}
		}
		for _, k := range kinds {
			if *eachKind {
				b.report(k.name, []*blendKind{k}, 2*statementsOfKind)
			}
		}
		holdIfAsked(b.systems(kinds...)[0])
		started.Lock()
		stopProcesses() // The lake stays for the next build.
		started.Unlock()
	}
}
