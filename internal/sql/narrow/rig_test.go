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
	"github.com/tidemark/tidemark/internal/sql/dialect"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
)

// rig has the tables "readings" and "sites" whole in a DuckDB, and in pieces for the scan. It skips pieces as a router would.
type rig struct {
	t               testing.TB
	db              *duck.DB
	functions       *syntax.Functions
	readings, sites table
	now             time.Time
	shapes          map[[3]string]*narrow.Shape // by outline, variant and zone
	ruledOut        int                         // pieces, by their bounds
	last            *narrow.Query               // that was scanned
	// exact makes floats differ by any bit.
	exact bool
	// postgres, if set, is the dialect.
	postgres *dialect.PostgreSQL
}

var zones narrow.Zones

type table struct {
	split.Table
	pieces []piece
}

type piece struct {
	from    string
	rows    int
	columns map[string]*scan.Column // nil for one that is declined
	times   schema.Range
	keys    []string
	bounds  []bounds.Set // one for each column
}

// newRig cuts some rows, which have the columns ts and site, into a piece for each condition.
func newRig(t testing.TB, rows string, cuts ...string) *rig {
	r := &rig{t: t, db: testkit.Must(duck.Open(duck.Config{Memory: 1 << 30})), now: time.Now(), shapes: map[[3]string]*narrow.Shape{}}
	t.Cleanup(r.db.Close)
	r.functions = testkit.Must(syntax.ListFunctions(t.Context(), r.db))
	r.readings, r.sites = r.newTable("readings", rows, "ts", cuts...), r.newTable("sites", sqltest.Sites, "opened", "rank < 2", "rank BETWEEN 2 AND 5", "rank > 5")
	return r
}

func (r *rig) inPostgreSQL() *rig {
	r.postgres, r.shapes = dialect.New(r.functions), map[[3]string]*narrow.Shape{}
	return r
}

func (r *rig) table(name string) *table {
	if name == "sites" {
		return &r.sites
	}
	return &r.readings
}

func (r *rig) newTable(name, rows, time string, cuts ...string) (t table) {
	ctx, conn := r.t.Context(), r.connect("")
	defer conn.Close()
	testkit.Check(conn.Exec(ctx, "CREATE TABLE "+name+" AS "+rows))
	t.Table = split.Table{Name: name, Table: schema.Table{Columns: testkit.Must(conn.Describe(ctx, name)), Time: time, Key: "site"}}
	for _, cut := range cuts {
		p := piece{from: "FROM main." + name + " WHERE " + cut, columns: map[string]*scan.Column{}}
		p.times = testkit.Must(schema.File{Stored: t.Columns}.Measure(ctx, conn, p.from, time, ""))
		p.keys = strings.Split(testkit.Must(conn.Row(ctx, "SELECT string_agg(DISTINCT site::VARCHAR) "+p.from))[0], ",")
		for _, column := range t.Columns {
			extent := testkit.Must(schema.File{Stored: t.Columns}.Bounds(ctx, conn, p.from, column.Name))
			p.bounds = append(p.bounds, testkit.Must(bounds.NewSet(column.Name, []bounds.Range{extent})))
			p.columns[column.Name], p.rows = r.decode("", "SELECT "+duck.Name(column.Name)+p.from, column.Type, false)
		}
		t.pieces = append(t.pieces, p)
	}
	return t
}

// statement is as a gateway makes it, in the rig's dialect.
func (r *rig) statement(conn *duck.Conn, q sqltest.Query, parameters []syntax.Node) (s split.Statement, err error) {
	s = split.Statement{SQL: q.SQL, Parameters: parameters, Now: r.now, Find: func(name string) (*split.Table, error) { return &r.table(name).Table, nil }}
	if r.postgres == nil {
		return s, nil
	}
	names := dialect.Names{
		Columns: func(name string) []duck.Column { return r.table(name).Columns },
		Adapt:   func(query syntax.Node) (syntax.Node, error) { return query, nil },
	}
	s.PostgreSQLTimes, s.Dialect = true, "postgresql"
	s.Adapt = func(query syntax.Node) (syntax.Node, error) {
		return r.postgres.Rewrite(r.t.Context(), conn, query, names, dialect.InDecimals)
	}
	s.SQL, err = dialect.Spell(q.SQL)
	return s, err
}

func (r *rig) connect(zone string) *duck.Conn {
	conn := testkit.Must(r.db.Connect())
	testkit.Check(conn.SetZone(r.t.Context(), zone))
	return conn
}

func (r *rig) bind(q sqltest.Query, parameters ...syntax.Node) *narrow.Query {
	conn := r.connect(q.Zone)
	defer conn.Close()
	s, err := r.statement(conn, q, parameters)
	outline, ok := narrow.OutlineOf(s.SQL)
	if err != nil || !ok {
		return nil
	}
	shapeOf := func(variant string) *narrow.Shape {
		key := [3]string{outline.Text, variant, q.Zone}
		if _, known := r.shapes[key]; !known {
			zone := testkit.Must(zones.Of(r.t.Context(), r.db, q.Zone))
			if shape, err := narrow.Learn(r.t.Context(), conn, r.functions, s, &outline, zone); err == nil {
				r.shapes[key] = shape
			}
		}
		return r.shapes[key]
	}
	shape := shapeOf("")
	if shape != nil {
		shape = shapeOf(shape.Variant(&outline, parameters))
	}
	if shape == nil {
		return nil
	}
	return shape.Bind(&outline, parameters, r.now)
}

// scan reports false if the statement is declined.
func (r *rig) scan(q sqltest.Query, parameters ...syntax.Node) (got sqltest.Answer, taken bool) {
	query := r.bind(q, parameters...)
	if query == nil {
		return got, false
	}
	results := make([][][]byte, len(query.Parts))
	for i := range query.Parts {
		if results[i], taken = r.scanPart(&query.Parts[i], q.Zone); !taken {
			return got, false
		}
	}
	var rows duck.Rows
	merger, err := query.Take(results)
	if err == nil {
		rows, err = merger.Rows(r.t.Context())
	}
	if errors.Is(err, scan.ErrDeclined) {
		return got, false
	}
	if testkit.Check(err); query.NeedsFinish() {
		conn := r.connect(q.Zone)
		defer conn.Close()
		rows, err = query.Finish(r.t.Context(), conn, rows)
	}
	r.last = query
	return sqltest.AnswerOf(query.Columns(), rows), err == nil
}

func (r *rig) scanPart(part *narrow.Part, zone string) (results [][]byte, taken bool) {
	start, end := part.Range()
	pieces := r.table(part.Table).pieces
	conditions := testkit.Must(where.Parse(testkit.Must(json.Marshal(append([]client.Condition{}, part.Where(slices.Sorted(maps.Keys(pieces[0].columns)))...)))))
	var types []scan.Type
	for _, column := range part.Read.Columns {
		types = append(types, scan.TypeOf(column.Type))
	}
	var groups *scan.Groups
	for i, p := range pieces {
		if i%2 == 0 { // Each server has two pieces.
			groups = scan.NewGroups(&part.Plan, types, 1<<30)
			results = append(results, nil)
		}
		hasKey := part.Keys() == nil || slices.ContainsFunc(part.Keys(), func(key string) bool { return slices.Contains(p.keys, key) })
		switch {
		case p.times != schema.NoTimes && (p.times.End <= start || end <= p.times.Start) || !hasKey:
		case slices.ContainsFunc(p.bounds, func(s bounds.Set) bool { return s.RulesOut(conditions) }):
			r.ruledOut++
		default:
			columns := make([]*scan.Column, len(types))
			for _, at := range part.Plan.Columns() {
				if columns[at] = p.columns[part.Read.Columns[at].Name]; part.Plan.FormulaOf(at) != nil {
					f, kind := part.Plan.FormulaOf(at), part.Read.Columns[at].Type
					columns[at], _ = r.decode(zone, fmt.Sprintf("WITH %s AS (%s) SELECT #1::%s FROM (%s)", duck.Name(split.Share), p.from, kind, f.SQL), kind, f.IsLabel)
				}
				if columns[at] == nil {
					return nil, false
				}
			}
			if err := groups.Scan(r.t.Context(), columns, p.rows); errors.Is(err, scan.ErrDeclined) {
				return nil, false
			}
		}
		if i%2 == 1 || i == len(pieces)-1 {
			results[i/2] = groups.Append(nil)
		}
	}
	return results, true
}

// decode returns no column if it is declined.
func (r *rig) decode(zone, sql, kind string, isLabel bool) (column *scan.Column, rows int) {
	conn := r.connect(zone)
	defer conn.Close()
	b := scan.NewBuilder(scan.TypeOf(kind), 0)
	err := conn.Values(r.t.Context(), sql, func(values [][]byte) error {
		b.Add(values...)
		return nil
	})
	if err == nil && isLabel {
		column, _ = b.Labels()
	} else if err == nil {
		column, _ = b.Column()
	}
	return column, b.Len()
}

// plain answers by one DuckDB, after the dialect has rewritten the statement.
func (r *rig) plain(q sqltest.Query) (sqltest.Answer, error) {
	if r.postgres != nil {
		conn := r.connect(q.Zone)
		defer conn.Close()
		s := testkit.Must(r.statement(conn, q, nil))
		query, err := s.Adapt(testkit.Must(syntax.Parse(r.t.Context(), conn, s.SQL)))
		if err != nil {
			return sqltest.Answer{}, err
		}
		q.SQL = testkit.Must(syntax.Print(r.t.Context(), conn, query))
	}
	return sqltest.Plain(r.t.Context(), r.db, q)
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
	want, err := r.plain(q)
	if err == nil {
		err = sqltest.Compare(got, want, q.Ordered)
	}
	for i := 0; err == nil && r.exact && i < len(want.Rows); i++ {
		if !slices.Equal(got.Rows[i], want.Rows[i]) {
			err = fmt.Errorf("row %d is %q, and should be %q", i+1, got.Rows[i], want.Rows[i])
		}
	}
	if err != nil {
		r.t.Errorf("%s\nin zone %q, in PostgreSQL's dialect %t: %v", q.SQL, q.Zone, r.postgres != nil, err)
	}
}
