package sql

// This file generates statements whose tables, columns and aliases share a few names, and compares their answers with PostgreSQL's.

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

var (
	nameStatements = flag.Int("name-statements", 200, "how many statements with shared names PostgreSQL must accept")
	nameSeed       = flag.Uint64("name-seed", 1, "the seed of those statements")
)

var (
	sharedNames = []string{"a", "b", "c", "d", "a", "b", `"A"`, `"B"`, "sum", "max"}
	// sharedTables have only integers, so that any name fits any place and every answer is exact.
	sharedTables = map[string][]string{"a": {"a", "b", "c"}, "b": {"c", "a", `"B"`}, "c": {"d", "b", `"A"`}}
)

// namer knows roughly what is in scope. PostgreSQL rejects whatever it gets wrong.
type namer struct {
	*rand.Rand
	tables map[string][]string
	// columns are the ways to write each, with the innermost query's last.
	columns []string
	depth   int
}

func (g namer) one(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g namer) column() string {
	if len(g.columns) == 0 {
		return "2"
	}
	if g.IntN(3) == 0 {
		return g.one(g.columns...)
	}
	return g.one(g.columns[max(0, len(g.columns)-6):]...)
}

func (g namer) expression() string {
	switch g.IntN(9) {
	case 0, 1:
		return g.column() + g.one(" / 2", " % 3", " * -1", " + "+g.column())
	case 2:
		return g.one("coalesce("+g.column()+", 4)", g.column()+"::int8", "(ARRAY["+g.column()+" + 1])[1]")
	case 3:
		if g.depth < 2 {
			query, _ := g.query(1)
			return g.one("("+query+" LIMIT 1)", "("+query+" LIMIT 1)", "(ARRAY("+query+"))[2]")
		}
	}
	return g.column()
}

func (g namer) condition(operand string) string {
	if g.depth < 2 && g.IntN(4) == 0 {
		query, _ := g.query(1)
		return g.one("EXISTS (", "NOT EXISTS (", operand+" IN (") + query + ")"
	}
	return operand + g.one(" > 2", " < 5", " <> 1", " >= "+g.column())
}

func (g *namer) source() (sql string, columns []string) {
	table, alias := g.one("a", "b", "c"), g.one(sharedNames...)
	sql, columns = table+" "+alias, g.tables[table]
	switch draw := g.IntN(6); {
	case draw < 2:
		sql, alias = table, table
	case draw == 2 && g.depth < 2:
		sql, columns = g.query(1 + g.IntN(3))
		sql = g.one("(", "LATERAL (") + sql + ") " + alias
	case draw == 3 && g.IntN(3) == 0:
		sql, columns = "generate_series(1, 3) "+alias, []string{alias}
	}
	for _, column := range columns {
		g.columns = append(slices.Clip(g.columns), column, alias+"."+column)
	}
	return sql, columns
}

func (g *namer) from() string {
	sql, left := g.source()
	for range g.IntN(5) / 2 {
		other, right := g.source()
		join := g.one(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ") + other
		switch shared := g.one(right...); {
		case slices.Contains(left, shared) && g.IntN(4) > 0:
			sql += join + " USING (" + shared + ")"
		case g.IntN(20) == 0:
			sql += " NATURAL" + join
		case g.IntN(3) == 0:
			sql += ", " + other
		default:
			sql += join + " ON " + g.one(g.columns...) + " = " + g.column()
		}
		left = slices.Concat(left, right)
	}
	return sql
}

// query ends with an order of all its items, so that its rows have only one.
func (g namer) query(width int) (sql string, names []string) {
	g.depth++
	from := " FROM " + g.from()
	if g.IntN(2) == 0 {
		from += " WHERE " + g.condition(g.expression())
	}
	grouped := g.IntN(3) == 0
	var items, places, keys []string
	for i := range width {
		item := g.expression()
		if keys = append(keys, item); grouped && (i > 0 || width == 1) {
			item = g.one("max(", "min(", "count(") + g.column() + ")"
			keys[i] = item
		}
		name := item[strings.LastIndex(item, ".")+1:]
		if !slices.Contains(sharedNames, name) || g.IntN(2) == 0 {
			name = g.one(sharedNames...)
			item += " AS " + name
		}
		items, names, places = append(items, item), append(names, name), append(places, fmt.Sprint(i+1))
	}
	key := g.one(g.one(names...), g.one(names...), g.one(keys...), g.column(), g.column()+" + 0")
	if grouped {
		group := g.one("1", names[0], keys[0], g.column())
		if g.IntN(3) == 0 && !strings.Contains(keys[0], "SELECT") { // PostgreSQL 15 forgets to make a subquery NULL in a total.
			group = "ROLLUP (" + group + ")"
		}
		from += " GROUP BY " + group
		if g.IntN(2) == 0 {
			from += " HAVING " + g.condition(g.one(keys...))
		}
	}
	sql = "SELECT " + g.one("", "", "", "", "DISTINCT ", "DISTINCT ON ("+key+") ") + strings.Join(items, ", ") + from
	if g.IntN(8) == 0 {
		other, _ := g.query(width)
		sql = "(" + strings.Replace(sql, "DISTINCT ON ("+key+") ", "", 1) + ") " + g.one("UNION", "UNION ALL", "EXCEPT") + " (" + other + ")"
	}
	return sql + " ORDER BY " + key + g.one("", " DESC") + ", " + strings.Join(places, ", "), names
}

func (g namer) statement() string {
	with := ""
	if g.IntN(5) == 0 {
		name := g.one("a", "b", `"A"`)
		query, names := g.query(3)
		with = "WITH " + name + " AS (" + query + ") "
		g.tables = map[string][]string{"a": g.tables["a"], "b": g.tables["b"], "c": g.tables["c"]}
		g.tables[name] = names
	}
	query, _ := g.query(1 + g.IntN(3))
	return with + query
}

func areIdentical(got, want table) error {
	describe := func(t table) (columns []string) {
		for _, field := range t.fields {
			columns = append(columns, fmt.Sprint(field.Name, " ", field.DataTypeOID))
		}
		return columns
	}
	if got, want := fmt.Sprintf("%q %q", describe(got), got.rows), fmt.Sprintf("%q %q", describe(want), want.rows); got != want {
		return fmt.Errorf(" got %.400s\nwant %.400s", got, want)
	}
	return nil
}

func TestSharedNamesMeanWhatTheyDoInPostgreSQL(t *testing.T) {
	t.Parallel()
	theirs := startPostgreSQL(t)
	s := sceneOn(t, cluster.Options{})
	for i, name := range []string{"a", "b", "c"} {
		for part := range 2 {
			s.write(fmt.Sprintf("%s/%d.parquet", name, part), fmt.Sprintf(`FROM (SELECT (i * %d %% 7)::INTEGER, nullif((i + %[1]d) %% 5, 0)::INTEGER, (9 - i - %[1]d)::INTEGER
				FROM range(%d, 8, 2) r(i)) t(%s)`, i+2, part, strings.Join(sharedTables[name], ", ")))
		}
	}
	s.sync("a", "b", "c")
	s.check("SELECT count(*) FROM a, b, c")
	first := newTwins(t, theirs, s.postgres(), "UTC")
	for name, columns := range sharedTables {
		first.copyTable(name, strings.Join(columns, " int4, ")+" int4")
	}

	const workers = 4
	var group errgroup.Group
	var refused atomic.Int64
	for worker := range uint64(workers) {
		both := newTwins(t, theirs, s.postgres(), "UTC")
		g := namer{Rand: rand.New(rand.NewPCG(*nameSeed, worker)), tables: sharedTables}
		group.Go(func() error {
			for valid := 0; valid < *nameStatements/workers; {
				sql := g.statement()
				want, err := query(both.theirs, sql)
				if _, rejected := errors.AsType[*pgconn.PgError](err); rejected || err == nil && len(want.rows) == 0 {
					continue
				} else if err != nil {
					return err
				}
				valid++
				got, err := query(both.ours, sql)
				if fault, ok := errors.AsType[*pgconn.PgError](err); ok && (fault.Code == "0A000" || fault.Code == "42000") {
					refused.Add(1)
					t.Logf("refused: %s\n%.200q", sql, fault.Message)
				} else if err = cmp.Or(err, areIdentical(got, want)); err != nil {
					t.Errorf("%s\n%v", sql, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if refused.Load() > int64(*nameStatements/10) {
		t.Errorf("%d of %d statements were refused", refused.Load(), *nameStatements)
	}
}
