package split_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/bounds"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/internal/testkit"
	"github.com/tidemark/tidemark/placement"
)

// rig has one database with all the rows, which also plays each server, and an empty one for the last step.
type rig struct {
	t           *testing.T
	whole, last *duck.DB
	functions   *syntax.Functions
	tables      map[string]*split.Table
	plans       *split.Plans
	now         func() time.Time
	// measured has the bounds of rows, by table and column.
	measured map[string][]bounds.Set
	// These count the parts that left some row unread.
	byBounds, byOrder int
	recalled          int // plans
	// These count the parts of which rounds left groups out, and those that had a sieve.
	byRounds, sieved int
	rounds           split.Rounds
	// selects lets a statement that comes again be answered from selections, and selected counts those that were.
	selects  bool
	selected int
}

func newRig(t *testing.T, tables map[string]string) *rig {
	open := func() *duck.DB {
		db := testkit.Must(duck.Open(duck.Config{Memory: 1 << 30}))
		t.Cleanup(db.Close)
		return db
	}
	r := &rig{t: t, plans: split.NewPlans(), now: time.Now, rounds: split.Rounds{Leaders: 3, Candidates: 20}, whole: open(), last: open(), tables: map[string]*split.Table{}, measured: map[string][]bounds.Set{}}
	r.functions = testkit.Must(syntax.ListFunctions(t.Context(), r.last))
	conn := testkit.Must(r.whole.Connect())
	defer conn.Close()
	for name, rows := range tables {
		testkit.Check(conn.Exec(t.Context(), "CREATE TABLE "+name+" AS "+rows))
		r.tables[name] = &split.Table{Name: name, Table: schema.Table{Columns: testkit.Must(conn.Describe(t.Context(), name))}}
	}
	return r
}

func eventsRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, sqltest.Tables(seed, 600))
	r.tables["events"].Time, r.tables["events"].Key = "ts", "tenant"
	r.tables["tenants"].Everywhere = true
	r.tables["events"].Bounded = []string{"ID", "ms", "page", "price", "score", "seen", "tenant", "visitor"}
	return r
}

func (r *rig) find(name string) (*split.Table, error) {
	if t := r.tables[duck.Fold(name)]; t != nil {
		return t, nil
	}
	return nil, fmt.Errorf("no table %q", name)
}

func (r *rig) connect(db *duck.DB, zone string) *duck.Conn {
	conn := testkit.Must(db.Connect())
	testkit.Check(conn.SetZone(r.t.Context(), zone))
	return conn
}

// run shares each part's rows out at random among up to four servers.
func (r *rig) run(q sqltest.Query, random *rand.Rand, parameters ...syntax.Node) (answer sqltest.Answer, plan *split.Plan, sent int, err error) {
	ctx := r.t.Context()
	last, server := r.connect(r.last, q.Zone), r.connect(r.whole, q.Zone)
	defer last.Close()
	defer server.Close()
	gather := func(parts []*split.Part) error {
		for _, part := range parts {
			servers, salt := 1+random.IntN(4), random.Uint32()
			for i := range servers {
				var rows bytes.Buffer
				share := fmt.Sprintf("FROM %s WHERE hash(rowid + %d) %% %d = %d AND %s", part.Table.Name, salt, servers, i, unpruned(part)+r.withinBounds(part))
				if err := server.Export(ctx, "WITH "+duck.Name(split.Share)+" AS MATERIALIZED ("+share+") "+part.SQL, &rows); err != nil {
					return err
				}
				if err := part.Fill(ctx, last, rows.Bytes()); err != nil {
					return err
				}
			}
			if part.Into == "" {
				continue
			}
			var rows int
			testkit.Must(fmt.Sscan(testkit.Must(last.Row(ctx, "SELECT count(*)::VARCHAR FROM "+duck.Name(part.Into)))[0], &rows))
			sent += rows
		}
		return nil
	}
	plan, err = split.New(ctx, last, r.functions, split.Statement{
		SQL: q.SQL, Parameters: parameters, Now: r.now(), Find: r.find, Gather: r.inTries(last, gather, &sent), Whole: len(q.SQL)%2 == 0,
		Plans: r.plans, Zone: q.Zone, Adapt: asDuckDBsUser, Select: r.selector(server),
	})
	if err != nil {
		return answer, plan, 0, err
	}
	if plan.Selections != nil {
		r.selected++
	}
	rows, err := plan.Rows(ctx, last)
	if plan.IsWhole() {
		sent = rows.Len()
	}
	return sqltest.AnswerOf(plan.Columns, rows), plan, sent, err
}

// asDuckDBsUser gives a statement the user that one DuckDB has.
func asDuckDBsUser(query syntax.Node) (syntax.Node, error) {
	return query.Map(func(n syntax.Node) syntax.Node {
		if n.Function() == "user" || n.Function() == "current_role" {
			return syntax.Cast(syntax.String("duckdb"), "VARCHAR")
		}
		return n
	}), nil
}

// unpruned is the hardest pruning that a router could do: each row is a segment, and each key a partition.
func unpruned(part *split.Part) string {
	condition := "true"
	if part.Start != placement.NoStart {
		condition += fmt.Sprintf(" AND %s >= %d", part.Table.Millis(part.Table.Time), part.Start)
	}
	if part.End != placement.NoEnd {
		condition += fmt.Sprintf(" AND %s < %d", part.Table.Millis(part.Table.Time), part.End)
	}
	var keys []string
	for _, key := range part.Keys {
		keys = append(keys, duck.Text(key))
	}
	if keys != nil {
		condition += fmt.Sprintf(" AND %s::VARCHAR IN (%s)", part.Table.Key, strings.Join(keys, ", "))
	}
	return condition
}

// check reports whether plain DuckDB answers the query. If it does, the split one must agree.
func (r *rig) check(q sqltest.Query, random *rand.Rand) (valid bool, sent int) {
	r.t.Helper()
	want, err := sqltest.Plain(r.t.Context(), r.whole, q)
	if err != nil {
		r.t.Logf("not valid: %s\n%v", q.SQL, err)
		return false, 0
	}
	got, plan, sent, err := r.run(q, random)
	if err == nil {
		err = sqltest.Compare(got, want, q.Ordered)
	}
	if err != nil {
		r.t.Errorf("in %s: %s\n%v\n%s", q.Zone, q.SQL, err, explain(plan))
	}
	if plan != nil && plan.Recalled {
		r.recalled++
	}
	return true, sent
}

func explain(plan *split.Plan) (text string) {
	if plan == nil {
		return ""
	}
	for _, part := range plan.Parts {
		text += fmt.Sprintf("%s [%d, %d) %q: %s\n", part.Into, part.Start, part.End, part.Keys, part.SQL)
	}
	return text + "last: " + plan.Last
}
