package narrow_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/query/where"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// rig has the table "readings" whole in a DuckDB, and in pieces for the scan. It skips pieces as a router would.
type rig struct {
	t         testing.TB
	db        *duck.DB
	functions *syntax.Functions
	table     split.Table
	pieces    []piece
	shapes    map[[2]string]*narrow.Shape // by outline and zone
	ruledOut  int                         // pieces, by their bounds
	// exact makes floats differ by any bit.
	exact bool
}

type piece struct {
	rows    int
	columns map[string]*scan.Column // nil for one that is declined
	times   schema.Range
	keys    []string
	bounds  []bounds.Set // one for each column
}

// newRig cuts some rows, which have the columns ts and site, into a piece for each condition.
func newRig(t testing.TB, rows string, cuts ...string) *rig {
	ctx := t.Context()
	r := &rig{t: t, db: testkit.Must(duck.Open(duck.Config{Memory: 1 << 30})), shapes: map[[2]string]*narrow.Shape{}}
	t.Cleanup(r.db.Close)
	r.functions = testkit.Must(syntax.ListFunctions(ctx, r.db))
	conn := testkit.Must(r.db.Connect())
	defer conn.Close()
	testkit.Check(conn.Exec(ctx, "CREATE TABLE readings AS "+rows))
	r.table = split.Table{Name: "readings", Table: schema.Table{Columns: testkit.Must(conn.Describe(ctx, "readings")), Time: "ts", Key: "site"}}
	for _, cut := range cuts {
		from := "FROM readings WHERE " + cut
		p := piece{columns: map[string]*scan.Column{}}
		p.times = testkit.Must(schema.File{Stored: r.table.Columns}.Measure(ctx, conn, from, "ts", ""))
		p.keys = strings.Split(testkit.Must(conn.Row(ctx, "SELECT string_agg(DISTINCT site::VARCHAR) "+from))[0], ",")
		for _, column := range r.table.Columns {
			extent := testkit.Must(schema.File{Stored: r.table.Columns}.Bounds(ctx, conn, from, column.Name))
			p.bounds = append(p.bounds, testkit.Must(bounds.NewSet(column.Name, []bounds.Range{extent})))
			b := scan.NewBuilder(scan.TypeOf(column.Type), 0)
			testkit.Check(conn.Values(ctx, "SELECT "+duck.Name(column.Name)+from, func(values [][]byte) error {
				for _, value := range values {
					b.Add(value)
				}
				return nil
			}))
			p.rows = b.Len()
			p.columns[column.Name], _ = b.Column()
		}
		r.pieces = append(r.pieces, p)
	}
	return r
}

func (r *rig) bind(q sqltest.Query, parameters ...syntax.Node) *narrow.Query {
	ctx := r.t.Context()
	outline, ok := narrow.OutlineOf(q.SQL)
	key := [2]string{outline.Text, q.Zone}
	if _, known := r.shapes[key]; ok && !known {
		conn := testkit.Must(r.db.Connect())
		defer conn.Close()
		testkit.Check(conn.SetZone(ctx, q.Zone))
		s := split.Statement{SQL: q.SQL, Parameters: parameters, Now: time.Now(), Find: func(string) (*split.Table, error) { return &r.table, nil }}
		if shape, err := narrow.Learn(ctx, conn, r.functions, s, &outline, q.Zone); err == nil {
			r.shapes[key] = shape
		}
	}
	if r.shapes[key] == nil {
		return nil
	}
	return r.shapes[key].Bind(&outline, parameters, time.Now())
}

// scan reports false if the statement is declined.
func (r *rig) scan(q sqltest.Query, parameters ...syntax.Node) (got sqltest.Answer, taken bool) {
	query := r.bind(q, parameters...)
	if query == nil {
		return got, false
	}
	var results [][]byte
	start, end := query.Range()
	conditions := testkit.Must(where.Parse(testkit.Must(json.Marshal(append([]client.Condition{}, query.Where(slices.Sorted(maps.Keys(r.pieces[0].columns)))...)))))
	for _, p := range r.pieces {
		hasKey := query.Keys() == nil || slices.ContainsFunc(query.Keys(), func(key string) bool { return slices.Contains(p.keys, key) })
		if p.times != schema.NoTimes && (p.times.End <= start || end <= p.times.Start) || !hasKey {
			continue
		}
		if slices.ContainsFunc(p.bounds, func(s bounds.Set) bool { return s.RulesOut(conditions) }) {
			r.ruledOut++
			continue
		}
		var types []scan.Type
		var columns []*scan.Column
		for _, column := range query.Read.Columns {
			types, columns = append(types, scan.TypeOf(column.Type)), append(columns, p.columns[column.Name])
		}
		if slices.ContainsFunc(query.Plan.Columns(), func(at int) bool { return columns[at] == nil }) {
			return got, false
		}
		groups := scan.NewGroups(&query.Plan, types, 1<<30)
		if err := groups.Scan(r.t.Context(), columns, p.rows); errors.Is(err, scan.ErrDeclined) {
			return got, false
		}
		results = append(results, groups.Append(nil))
	}
	var rows duck.Rows
	testkit.Check(query.Rows(r.t.Context(), results, &rows))
	return sqltest.AnswerOf(query.Columns(), rows), true
}

// check reports whether the scan took a statement. If it did, DuckDB must give the same answer, and no error.
func (r *rig) check(q sqltest.Query) (taken bool) {
	r.t.Helper()
	got, taken := r.scan(q)
	if taken {
		r.compare(got, q)
	}
	return taken
}

func (r *rig) compare(got sqltest.Answer, q sqltest.Query) {
	r.t.Helper()
	want, err := sqltest.Plain(r.t.Context(), r.db, q)
	if err == nil {
		err = sqltest.Compare(got, want, q.Ordered)
	}
	for i := 0; err == nil && r.exact && i < len(want.Rows); i++ {
		if !slices.Equal(got.Rows[i], want.Rows[i]) {
			err = fmt.Errorf("row %d is %q, and should be %q", i+1, got.Rows[i], want.Rows[i])
		}
	}
	if err != nil {
		r.t.Errorf("%s\nin zone %q: %v", q.SQL, q.Zone, err)
	}
}
