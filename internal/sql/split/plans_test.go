package split_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// checkRecall also holds whatever plan is recalled against one that is made afresh.
func (r *rig) checkRecall(q sqltest.Query, random *rand.Rand) {
	r.t.Helper()
	now, kept := time.Date(2024, 3, 1+random.IntN(20), 0, 0, 0, 1000, time.UTC), r.plans
	r.now = time.Now
	r.check(q, random)
	r.now = func() time.Time { return now }
	outcome := func() string {
		got, plan, _, err := r.run(q, rand.New(rand.NewPCG(1, 1)))
		if err != nil {
			return err.Error()
		}
		text := fmt.Sprint(got.Columns, explain(plan))
		for _, part := range plan.Parts {
			text += fmt.Sprint(part.Where, part.First)
		}
		return text
	}
	recalled := outcome()
	r.plans = nil
	if fresh := outcome(); recalled != fresh {
		r.t.Errorf("%s\nis recalled as %s\nand planned as %s", q.SQL, recalled, fresh)
	}
	r.plans = kept
}

func TestAPlanIsRecalledOnlyWhereValuesCannotChangeIt(t *testing.T) {
	r, random := eventsRig(t, 1), rand.New(rand.NewPCG(1, 0))
	for template, recalls := range map[string]bool{
		"SELECT median(ms) FROM events WHERE tenant = 't@' AND ts >= '2024-03-0@ 00:00:00' AND price < @0.5":   true,
		"SELECT count(DISTINCT page) FROM events WHERE page <> '''tidemark:hole@'' OR ''' AND ms > @":          true,
		"SELECT sum(n) OVER () FROM (SELECT count(*) AS n FROM events WHERE ms > @ GROUP BY page) WHERE n > @": true,
		"SELECT id FROM events WHERE seen < now() - INTERVAL @ DAY ORDER BY ts DESC, id LIMIT 5":               true,
		"SELECT list(ms ORDER BY ms) FROM events WHERE id < @0":                                                true,
		"SELECT sum(ms) + @ FROM events":                                                                                false,
		"SELECT count(*) FILTER (WHERE ms > @) FROM events":                                                             false,
		"SELECT (SELECT count(*) FROM events WHERE ms > @)":                                                             false,
		"SELECT count(*) FROM events WHERE price::DECIMAL(18, @) > 1":                                                   false,
		"SELECT id FROM events ORDER BY id LIMIT @":                                                                     false,
		"SELECT id FROM events WHERE ms > @ ORDER BY id LIMIT (now() < '2024-03-10')::INTEGER + 1":                      false,
		"SELECT count(*) FROM events WHERE ms > @ AND id > (SELECT avg(id) FROM events)":                                false,
		"SELECT sum(score) FROM events WHERE ms > 1 AND ok UNION ALL SELECT sum(score) FROM events WHERE ms > @ AND ok": false,
	} {
		r.recalled = 0
		for _, digit := range []string{"1", "2", "7"} {
			r.checkRecall(sqltest.Query{SQL: strings.ReplaceAll(template, "@", digit)}, random)
		}
		if r.recalled > 0 != recalls {
			t.Errorf("%s was recalled %d times", template, r.recalled)
		}
	}
}

func TestARecalledPlanIsRefusedOrReplacedAsAFreshOneWouldBe(t *testing.T) {
	r, random := newRig(t, map[string]string{"t": "SELECT {'a': 1} AS s, 5 AS n"}), rand.New(rand.NewPCG(1, 0))
	for _, field := range []string{"a", "absent", "a"} {
		r.checkRecall(sqltest.Query{SQL: "SELECT max(n) FROM t WHERE struct_extract(s, '" + field + "') = 1"}, random)
	}
	widened := newRig(t, map[string]string{"t": "SELECT {'a': 1} AS s, 5.5 AS n"})
	widened.plans = r.plans
	widened.checkRecall(sqltest.Query{SQL: "SELECT max(n) FROM t WHERE struct_extract(s, 'a') = 1"}, random)
	if r.recalled != 1 || widened.recalled != 0 {
		t.Errorf("it was recalled %d times, and %d for other columns", r.recalled, widened.recalled)
	}
}

// comparedDigit ends in a digit of a value that something is compared with.
var comparedDigit = regexp.MustCompile(`[<>=] (\d*|'t|[A-Z_ ]*'2024-03-\d)[0-8]\b`)

func TestGeneratedQueriesWithOtherValuesAnswerAsOneDuckDBDoes(t *testing.T) {
	testkit.Slow(t)
	r, random := eventsRig(t, *firstSeed), rand.New(rand.NewPCG(*firstSeed, 1))
	for range 8 * *seeds {
		q := sqltest.Generate(random)
		_, _, _, _ = r.run(q, random) // It is only to be remembered.
		before, after, _ := strings.Cut(q.SQL, " WHERE ")
		if at := comparedDigit.FindStringIndex(after); at != nil {
			q.SQL = fmt.Sprintf("%s WHERE %s%c%s", before, after[:at[1]-1], after[at[1]-1]+1, after[at[1]:])
			r.checkRecall(q, random)
		}
	}
	if t.Logf("recalled %d", r.recalled); r.recalled == 0 {
		t.Error("no plan was recalled")
	}
}

func TestADescriptionIsKeptUntilItsTablesOrItsSessionCouldChangeIt(t *testing.T) {
	r := newRig(t, map[string]string{"t": "SELECT 5 AS n"})
	calls, user := 0, ""
	describe := func() string {
		s := split.Statement{SQL: "SELECT n FROM t WHERE n = $1", Parameters: []syntax.Node{syntax.Null()}, Find: r.find, Plans: r.plans}
		s.Adapt = func(query syntax.Node) (syntax.Node, error) {
			calls++
			return query.With(syntax.Node{"select_list": syntax.List(query.Children("select_list")[0].As(user))}), nil
		}
		var one, other *duck.Conn
		if r.last != nil {
			one, other = r.connect(r.last, ""), r.connect(r.last, "")
			defer one.Close()
			defer other.Close()
		}
		columns, _ := split.Columns(t.Context(), one, r.functions, s)
		types, err := split.ParameterTypes(t.Context(), other, r.functions, s)
		return fmt.Sprintf("%v %v %v after %d", columns, types, err, calls)
	}
	expect := func(want string) {
		t.Helper()
		if got := describe(); got != want {
			t.Errorf("got %s, and not %s", got, want)
		}
	}
	user = "ann"
	expect("[{ann INTEGER}] [INTEGER] <nil> after 2")
	user = "bob" // Each asks whether it is adapted as it was, and is then described afresh.
	expect("[{bob INTEGER}] [INTEGER] <nil> after 6")
	last := r.last
	r.last = nil // With no connection, it can only have been kept.
	expect("[{bob INTEGER}] [INTEGER] <nil> after 8")
	r.last, user = last, ""
	expect("[{n INTEGER}] [INTEGER] <nil> after 12")
	expect("[{n INTEGER}] [INTEGER] <nil> after 12")
	r.tables = newRig(t, map[string]string{"t": "SELECT 5::BIGINT AS n"}).tables
	expect("[{n BIGINT}] [BIGINT] <nil> after 14")
	r.tables = nil // As for a token that lacks it.
	expect(`[] [] no table "t" after 16`)
}
