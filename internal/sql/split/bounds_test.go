package split_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
	"github.com/tidemark/tidemark/plan"
)

// segmentsOf makes each row of a table a segment, whose id is its rowid, with the range of its time.
func (r *rig) segmentsOf(table *split.Table) *placement.Snapshot {
	conn := r.connect(r.whole, "UTC")
	defer conn.Close()
	td := placement.TableDelta{Name: table.Name}
	sql := fmt.Sprintf("SELECT rowid::VARCHAR, TRY_CAST(%s AS BIGINT)::VARCHAR FROM %s", table.Millis(table.Time), table.Name)
	testkit.Check(conn.Texts(r.t.Context(), sql+" WHERE "+table.Time+" IS NOT NULL", nil, func(row []*string) error {
		s := placement.Segment{Name: *row[0], Start: placement.NoStart, End: placement.NoEnd}
		if row[1] != nil {
			testkit.Must(fmt.Sscan(*row[1], &s.Start))
			s.End = s.Start + 1
		}
		testkit.Must(fmt.Sscan(s.Name, &s.ID))
		td.Put = append(td.Put, s)
		return nil
	}))
	return testkit.Must(placement.Empty(0).Seal(&placement.Delta{Tables: []placement.TableDelta{td}}))
}

// inTries has gather stop early where it may. sent counts only each part's last try.
func (r *rig) inTries(last *duck.Conn, gather func([]*split.Part) error, sent *int) func([]*split.Part) error {
	return func(parts []*split.Part) error {
		for i, part := range parts {
			narrow := func(n *plan.Narrowing) (try plan.Query, unread int) {
				try = plan.Query{Table: part.Table.Name, Start: part.Start, End: part.End}
				if n.Rows > 0 {
					try, unread, _ = new(plan.Planner).Narrow(r.segmentsOf(part.Table), try, n, new(plan.Plan))
				}
				return try, unread
			}
			before := *sent
			unread, err := part.FillFirst(r.t.Context(), last, narrow, func(try *split.Part) error {
				*sent = before
				return r.inRounds(last, parts[i:], try, gather)
			})
			if err != nil {
				return err
			}
			r.byOrder += min(unread, 1)
		}
		return nil
	}
}

// mostMeasured is how many rows of a column get bounds, since each takes a statement.
const mostMeasured = 100

// withinBounds returns a condition that leaves out the rows which a router would, if each were a segment that a server had measured.
func (r *rig) withinBounds(part *split.Part) string {
	if part.Where == nil {
		return ""
	}
	ruledOut := []string{"-1"}
	for i, c := range testkit.Must(where.Parse(testkit.Must(json.Marshal(part.Where)))) {
		for row, set := range r.measure(part.Table, part.Where[i].Column) {
			if set.RulesOut([]bounds.Condition{c}) {
				ruledOut = append(ruledOut, fmt.Sprint(row))
			}
		}
	}
	r.byBounds += min(len(ruledOut)-1, 1)
	return " AND rowid NOT IN (" + strings.Join(ruledOut, ", ") + ")"
}

func (r *rig) measure(table *split.Table, column string) []bounds.Set {
	conn, key := r.connect(r.whole, "Asia/Kolkata"), table.Name+"."+column
	defer conn.Close()
	var rows int
	testkit.Must(fmt.Sscan(testkit.Must(conn.Row(r.t.Context(), "SELECT count(*)::VARCHAR FROM "+table.Name))[0], &rows))
	for row := len(r.measured[key]); row < min(rows, mostMeasured); row++ {
		from := fmt.Sprintf("FROM %s WHERE rowid = %d", table.Name, row)
		found := testkit.Must(schema.File{Stored: table.Columns}.Bounds(r.t.Context(), conn, from, column))
		r.measured[key] = append(r.measured[key], testkit.Must(bounds.NewSet(column, []bounds.Range{found})))
	}
	return r.measured[key]
}

func TestNoTypeOfColumnLosesARowToItsBounds(t *testing.T) {
	testkit.Slow(t)
	numbers := []string{
		"0", "-0.0::DOUBLE", "0.1", "0.1::FLOAT", "1e-46", "3", "3.6", "'3.6'", "4", "3.004999999999999999999999999999999", "-7", "16777217", "16777217::FLOAT",
		"9007199254740993", "9007199254740993::DOUBLE", "18446744073709551615", "'nan'::DOUBLE", "'inf'::DOUBLE", "'-inf'::FLOAT", "true", "NULL",
	}
	long := strings.Repeat("a", bounds.TextBytes-1)
	texts := []string{"''", "'a'", "'A'", "'A' COLLATE nocase", "'é'", "'\uFFFD'", "'7'", "'07'", "7", "'a' || chr(0)", "'" + long + "é'", "'" + long + "éa'", "'" + long + "ü'", "NULL"}
	times := []string{
		"'1970-01-01'", "TIMESTAMP '1969-12-31 23:59:59.9996'", "TIMESTAMP_NS '1970-01-01 00:00:00.0009999'", "DATE '1970-04-26'", "TIMESTAMPTZ '1970-04-26 07:10:00+00'", "'infinity'", "NULL",
	}
	for kind, values := range map[string][]string{
		"INTEGER": numbers, "BIGINT": numbers, "UBIGINT": numbers, "FLOAT": numbers, "DOUBLE": numbers, "DECIMAL(12, 2)": numbers, "DECIMAL(38, 0)": numbers,
		"VARCHAR": texts, "DATE": times, "TIMESTAMP_NS": times, "TIMESTAMPTZ": times,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, map[string]string{"t": "SELECT TRY_CAST(" + strings.Join(slices.DeleteFunc(slices.Clone(values), func(v string) bool {
				return strings.Contains(v, "COLLATE")
			}), " AS "+kind+") AS v UNION ALL SELECT TRY_CAST(") + " AS " + kind + ")"})
			r.tables["t"].Bounded = []string{"v"}
			random := rand.New(rand.NewPCG(*firstSeed, 0))
			for _, value := range values {
				other := values[random.IntN(len(values))]
				tests := []string{"v <= @", "@ <= v", "v IN (@, " + other + ")", "v BETWEEN (@) AND " + other}
				for _, test := range []string{"v = @", tests[random.IntN(len(tests))]} {
					r.check(sqltest.Query{SQL: "SELECT count(*) FROM t WHERE " + strings.ReplaceAll(test, "@", value), Zone: "America/New_York"}, random)
				}
			}
			if r.byBounds < len(values) {
				t.Errorf("only %d statements ruled a row out", r.byBounds)
			}
		})
	}
}

func TestOnlyAnOrderByTheTimeStopsEarly(t *testing.T) {
	r := eventsRig(t, 3)
	for sql, stops := range map[string]bool{
		"FROM events ORDER BY ts DESC, id LIMIT 10":                                                          true,
		"SELECT id FROM events e ORDER BY e.ts, id LIMIT 5 OFFSET 20":                                        true,
		"SELECT id, ts AS time FROM events WHERE ok ORDER BY time DESC NULLS LAST, 1 LIMIT 20":               true,
		"SELECT id, ts FROM events WHERE ms > 0 ORDER BY 2 ASC, 1 LIMIT 20":                                  true,
		"SELECT id, number FROM events LEFT JOIN tenants USING (tenant) ORDER BY ts DESC, 1, 2 LIMIT 9":      true,
		"SELECT count(*), min(id) FROM (FROM events ORDER BY ts DESC, id LIMIT 7)":                           true,
		"FROM events WHERE ts < '2024-03-12' ORDER BY ts DESC NULLS FIRST, id LIMIT 10":                      true,
		"FROM events ORDER BY ts DESC NULLS FIRST, id LIMIT 10":                                              false,
		"FROM events WHERE id % 100 = 0 ORDER BY ts DESC, id LIMIT 10":                                       false,
		"FROM events ORDER BY ts DESC, id LIMIT 590":                                                         false,
		"FROM events ORDER BY ts DESC, id LIMIT 0":                                                           false,
		"FROM events ORDER BY ts DESC, id LIMIT 2%":                                                          false,
		"FROM events ORDER BY ok, ts DESC, id LIMIT 10":                                                      false,
		"SELECT id, seen AS ts FROM events ORDER BY ts DESC, id LIMIT 10":                                    false,
		"SELECT * REPLACE (seen AS ts) FROM events ORDER BY ts DESC, id LIMIT 10":                            false,
		"SELECT * EXCLUDE (ts) RENAME (seen AS ts) FROM events ORDER BY ts DESC, id LIMIT 10":                false,
		"SELECT *, ts FROM events ORDER BY 3 DESC, id LIMIT 10":                                              false,
		"FROM (SELECT id, seen AS ts FROM events) events ORDER BY events.ts DESC, id LIMIT 10":               false,
		"FROM events e(id, was, ts) ORDER BY e.ts DESC, id LIMIT 10":                                         false,
		"SELECT id, t.ts FROM events, (VALUES (1), (2)) t(ts) ORDER BY ts DESC, id LIMIT 10":                 false,
		"SELECT DISTINCT ON (tenant) id FROM events ORDER BY ts DESC, id LIMIT 5":                            false,
		"SELECT id, count(*) OVER () FROM events ORDER BY ts DESC, id LIMIT 10":                              false,
		"SELECT ts, count(*) FROM events GROUP BY ROLLUP (ts) ORDER BY ts DESC, 2 LIMIT 10":                  false,
		"SELECT id, number FROM events e FULL JOIN tenants USING (tenant) ORDER BY e.ts DESC, 1, 2 LIMIT 10": false,
	} {
		r.byOrder = 0
		if valid, _ := r.check(sqltest.Query{SQL: sql, Ordered: true}, seeded()); !valid || stops != (r.byOrder > 0) {
			t.Errorf("%s: valid is %v, and %d parts stopped early", sql, valid, r.byOrder)
		}
	}
}

func TestGeneratedQueriesForTheFirstRowsAnswerAsOneDuckDBDoes(t *testing.T) {
	testkit.Slow(t)
	r, random := eventsRig(t, *firstSeed), rand.New(rand.NewPCG(*firstSeed, 1))
	for range 20 * *seeds {
		r.check(sqltest.GenerateFirst(random), random)
	}
	if t.Logf("%d stopped early, and %d were pruned", r.byOrder, r.byBounds); min(r.byOrder, r.byBounds) < int(2**seeds) {
		t.Error("too few left rows unread")
	}
}
