package split

// A part costs each of its servers a plan of DuckDB's, which takes far longer than a few thousand rows do to read.
// So a statement that comes again gets a second plan, with no parts. The scan finds the rows that each FROM needs, and
// the last step is the whole statement, less the conditions that those rows have met:
//
//	SELECT page, device, count(*) FROM events WHERE tenant = 7 GROUP BY ROLLUP (page, device)
//
//	selection   SELECT page, device, count(*) FROM events WHERE tenant = 7 GROUP BY 1, 2
//	last        SELECT page, device, count(*) FROM (each of those, as often as it was counted) GROUP BY ROLLUP (page, device)
//
// Whenever that plan gives no answer, the statement is split as usual. See journal/statements-in-duckdb.md.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Selection is the rows that one name in a FROM needs of its table. Its statements are in DuckDB's dialect.
type Selection struct {
	Table *Table
	// SQL gives some columns of each different row, and then how often it occurs. CountSQL gives the sum of that.
	SQL, CountSQL string
	// HasEveryRow says that they have no WHERE.
	HasEveryRow bool

	into    string
	columns int
	// compared names the columns that the last step compares with a subquery.
	compared map[string]bool
}

// selective is such a plan, with marks in its holes. It is never changed. The zero value stands for a shape that can have none.
type selective struct {
	tables     foundTables
	columns    []duck.Column
	selections []Selection
	last       string
}

// mostSelections bounds a statement's, since they are read in turn.
const mostSelections = 8

// mostSelectedAnswer bounds the bytes of an answer from selections. The usual plan may be able to stream a longer one.
const mostSelectedAnswer = 4 << 20

// invite lets the next statement of a shape try selections. One that wants the first rows by time reads fewer segments as it is.
func (p *planner) invite(s *shape, plan *Plan) {
	if s != nil && p.err == nil && p.statement.Select != nil && len(plan.Parts) > 0 &&
		!slices.ContainsFunc(plan.Parts, func(part *Part) bool { return part.First.Rows > 0 }) {
		p.statement.Plans.selectives.ContainsOrAdd(s.key, nil)
	}
}

// answerBySelections returns a plan that has its rows, or else nil, and then leaves nothing on the connection.
func (p *planner) answerBySelections(s *shape, written syntax.Node) *Plan {
	if s == nil || p.statement.Select == nil {
		return nil
	}
	kept, invited := p.statement.Plans.selectives.Get(s.key)
	if !invited {
		return nil
	}
	if kept == nil || kept.tables.again(p.statement.Find) == nil {
		if kept = p.planSelections(s, written); kept == nil {
			return nil
		}
		p.statement.Plans.selectives.Add(s.key, kept)
	}
	write := s.writer().Replace
	selections := kept.with(write, p.statement.Find)
	if selections == nil {
		return nil
	}
	rows, err := p.statement.Select(selections)
	if p.fail(err); rows == nil {
		return nil
	}
	for i, selection := range selections {
		p.exec(selection.createSQL())
		if p.err == nil {
			p.err = p.conn.Import(p.ctx, selection.into, rows[i].ExportTexts())
		}
	}
	plan := &Plan{Columns: kept.columns, Selections: selections, Recalled: true}
	if p.err != nil {
		return nil
	}
	// If these values fail, the usual plan says why.
	err = p.conn.Export(p.ctx, AsText(write(kept.last), plan.Columns), shortWriter{rowWriter{plan}})
	if !errors.Is(err, duck.ErrTooLarge) && p.worked(err) {
		return plan
	}
	for _, selection := range selections {
		p.exec("DROP TABLE " + duck.Name(selection.into))
	}
	return nil
}

type shortWriter struct{ rowWriter }

func (w shortWriter) Write(rows []byte) (int, error) {
	if w.plan.rows.Bytes()+len(rows) > mostSelectedAnswer {
		return 0, duck.ErrTooLarge
	}
	return w.rowWriter.Write(rows)
}

// with returns one statement's selections, or nil if the usual plan might skip segments by a subquery's answer.
func (kept *selective) with(write func(string) string, find func(string) (*Table, error)) (selections []Selection) {
	for _, s := range kept.selections {
		table, err := find(s.Table.Name) // This client's grant decides its Bounded.
		if err != nil || slices.ContainsFunc(append([]string{table.Time, table.Key}, table.Bounded...), func(name string) bool { return s.compared[duck.Fold(name)] }) {
			return nil
		}
		s.Table, s.SQL, s.CountSQL = table, write(s.SQL), write(s.CountSQL)
		selections = append(selections, s)
	}
	return selections
}

// planSelections returns nil if this statement fails to bind, as the next of its shape may not.
func (p *planner) planSelections(s *shape, written syntax.Node) *selective {
	other := &planner{ctx: p.ctx, conn: p.conn, functions: p.functions, statement: p.statement}
	query, columns := other.bind(written)
	query = other.zoneSubqueries(other.readLooseTexts(query))
	var kept *selective
	if other.err == nil {
		kept = other.selectiveOf(s, other.repeatInward(query), columns)
	}
	for _, t := range other.tables {
		p.exec("DROP VIEW IF EXISTS temp." + duck.Name(t.Name))
	}
	if other.err != nil {
		return nil
	}
	return kept
}

func (p *planner) selectiveOf(s *shape, query syntax.Node, columns []duck.Column) *selective {
	kept, none := &selective{tables: p.found, columns: columns}, &selective{tables: p.found}
	if p.personal || p.narrowedTypes() {
		return none
	}
	usable := true
	var replace func(n syntax.Node) syntax.Node
	replace = func(n syntax.Node) syntax.Node {
		// Inner queries go first, since the conditions that they lose could seem to mention an outer one's columns.
		if n = n.Map(replace); n.Type() == "SELECT_NODE" && usable && !p.stopped() {
			n, usable = p.selectTables(n, kept)
		}
		return n
	}
	kept.last = p.print(replace(s.marked(query)))
	texts, readsStream := kept.last, false
	for _, selection := range kept.selections {
		texts, readsStream = texts+selection.SQL, readsStream || len(selection.Table.Streams) > 0
	}
	// Two selections could see a stream at two moments.
	if !usable || readsStream && len(kept.selections) > 1 || !s.isKeptBy(texts, kept.last, p.statement.Now) || !p.bindsOnSelections(kept, s) {
		return none
	}
	return kept
}

// bindsOnSelections reports whether the last step has the statement's types, and reads no table but the selections'.
func (p *planner) bindsOnSelections(kept *selective, s *shape) bool {
	for _, t := range p.tables {
		p.exec("DROP VIEW temp." + duck.Name(t.Name))
	}
	var empty []string
	for _, selection := range kept.selections {
		empty = append(empty, fmt.Sprintf("%s AS (%s)", duck.Name(selection.into), noRowsOf(selection.texts())))
	}
	if p.err != nil || empty == nil {
		return false
	}
	columns, err := p.conn.Describe(p.ctx, "WITH "+strings.Join(empty, ", ")+" FROM ("+s.writer().Replace(kept.last)+")")
	return p.worked(err) && sameTypes(columns, kept.columns)
}

// selectTables returns a SELECT with selections in place of its own FROM's tables, and reports whether each can have one.
func (p *planner) selectTables(query syntax.Node, kept *selective) (_ syntax.Node, ok bool) {
	left, taken := syntax.Conditions(query.Child("where_clause")), map[*meaning][]syntax.Node{}
	for _, source := range leaves(query.Child("from_table")) {
		if m := meaningOf(source); m.table != nil {
			left = slices.DeleteFunc(left, func(condition syntax.Node) bool {
				own := ownConditions(query.With(syntax.Node{"where_clause": condition}), source)
				taken[m] = append(taken[m], own...)
				return len(own) > 0
			})
		}
	}
	query, ok = query.With(syntax.Node{"where_clause": syntax.And(left)}), true
	var replace func(source syntax.Node) syntax.Node
	replace = func(source syntax.Node) syntax.Node {
		if source.Type() == "JOIN" {
			return source.With(syntax.Node{"left": replace(source.Child("left")), "right": replace(source.Child("right"))})
		}
		m, alias := meaningOf(source), source.Text("alias")
		if m.table == nil {
			return source
		}
		columns := mentioned(ownClauses(query), alias, m.table.Columns)
		if len(kept.selections) == mostSelections || slices.ContainsFunc(columns, isUnscanned) {
			ok = false
			return source
		}
		s := p.selectionOf(source, columns, taken[m])
		s.into, s.compared = fmt.Sprint(own, "selection", len(kept.selections)), comparedWithSubqueries(left)
		kept.selections = append(kept.selections, s)
		rows, err := syntax.Parse(p.ctx, p.conn, s.rowsSQL(columns))
		p.fail(err)
		return syntax.Derived(rows, alias)
	}
	from := replace(query.Child("from_table"))
	return query.With(syntax.Node{"from_table": from}), ok
}

// isUnscanned is true of each type whose equal values may differ, or whose text may not give a value back. The scan declines a DOUBLE that is so.
func isUnscanned(column duck.Column) bool { return scan.TypeOf(column.Type).Class == scan.Unknown }

func comparedWithSubqueries(conditions []syntax.Node) map[string]bool {
	names := map[string]bool{}
	for _, condition := range conditions {
		if syntax.Has(condition, isClass("SUBQUERY")) {
			ownHas(condition, func(n syntax.Node) bool {
				for _, name := range n.Names("column_names") {
					names[name] = true
				}
				return false
			})
		}
	}
	return names
}

func (p *planner) selectionOf(source syntax.Node, columns []duck.Column, conditions []syntax.Node) Selection {
	const count = "SELECT count_star()"
	counting := syntax.Select([]syntax.Node{syntax.Call("count_star")}, source).With(syntax.Node{"where_clause": syntax.And(conditions)})
	s := Selection{Table: meaningOf(source).table, CountSQL: p.print(counting), HasEveryRow: len(conditions) == 0, columns: len(columns)}
	var items, numbers []string
	for i, column := range columns {
		items, numbers = append(items, duck.Name(column.Name)), append(numbers, fmt.Sprint(i+1))
	}
	if s.SQL = s.CountSQL; len(columns) > 0 {
		s.SQL = fmt.Sprintf("SELECT %s, count_star()%s GROUP BY %s", strings.Join(items, ", "), strings.TrimPrefix(s.CountSQL, count), strings.Join(numbers, ", "))
	}
	return s
}

// texts describes the table that has what the selection's SQL gave.
func (s *Selection) texts() *Table {
	t := new(Table)
	for i := range s.columns + 1 {
		t.Columns = append(t.Columns, duck.Column{Name: fmt.Sprint(own, i), Type: "VARCHAR"})
	}
	return t
}

func (s *Selection) createSQL() string {
	var columns []string
	for _, column := range s.texts().Columns {
		columns = append(columns, duck.Name(column.Name)+" "+column.Type)
	}
	return fmt.Sprintf("CREATE TEMP TABLE %s (%s)", duck.Name(s.into), strings.Join(columns, ", "))
}

// rowsSQL gives the rows that those texts stand for.
func (s *Selection) rowsSQL(columns []duck.Column) string {
	texts := s.texts().Columns
	var names, values []string
	for i, column := range columns {
		names = append(names, duck.Name(column.Name))
		values = append(values, fmt.Sprintf("%s::%s AS %s", duck.Name(texts[i].Name), column.Type, names[i]))
	}
	row := duck.Name(own + "row")
	if names == nil {
		names = []string{row}
	}
	values = append(values, fmt.Sprintf("unnest(range(%s::BIGINT)) AS %s", duck.Name(texts[len(columns)].Name), row))
	// DuckDB drops a condition that a column's bounds rule out, with whatever would fail beside it. For a client with a filter,
	// servers hide those bounds in this same way, and a statement that fails there must not seem to depend on its values here.
	unbounded := fmt.Sprintf("FROM %s UNION ALL SELECT %s LIMIT %d", duck.Name(s.into), strings.Repeat("unnest([]::VARCHAR[]), ", len(texts)), int64(1)<<61)
	return fmt.Sprintf("SELECT %s FROM (SELECT %s FROM (%s))", strings.Join(names, ", "), strings.Join(values, ", "), unbounded)
}
