package split

// Planning takes some twenty calls to DuckDB, and a dashboard sends the same statements again with other values.
// A literal in a WHERE decides no name and no type, so this file keeps a plan with a hole in each one's place.
// The part is still bound and pruned afresh, with its own values. No row is ever kept.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Plans keeps the plans of statements that read one table in one place, and what statements take and give.
// It is safe for concurrent use.
type Plans struct {
	templates    *lru.Cache[[sha256.Size]byte, *template]
	selectives   *lru.Cache[[sha256.Size]byte, *selective] // nil until a shape has come twice
	descriptions *lru.Cache[[sha256.Size]byte, description]
	trees        *lru.Cache[string, syntax.Node] // by their SQL
}

// These bound its memory. A tree's JSON is about fifteen times as long as its SQL.
const mostTemplates, mostTreeBytes = 512, 64 << 10

// mostShapeBytes is larger, since most of a template is SQL.
const mostShapeBytes = 4 * mostTreeBytes

// NewPlans returns an empty one.
func NewPlans() *Plans {
	templates, _ := lru.New[[sha256.Size]byte, *template](mostTemplates) // That is above zero.
	selectives, _ := lru.New[[sha256.Size]byte, *selective](mostTemplates)
	descriptions, _ := lru.New[[sha256.Size]byte, description](mostTemplates)
	trees, _ := lru.New[string, syntax.Node](mostTemplates)
	return &Plans{templates, selectives, descriptions, trees}
}

// parseOnce is parse, for a text that comes again, as it does with other parameters.
func (p *planner) parseOnce(ctx context.Context, conn *duck.Conn, sql string) (syntax.Node, error) {
	if p.statement.Plans == nil || len(sql) > mostDescribedBytes {
		return parse(ctx, conn, sql)
	}
	if tree, known := p.statement.Plans.trees.Get(sql); known {
		return tree, nil
	}
	tree, err := parse(ctx, conn, sql)
	if err == nil && syntax.Size(tree) <= mostTreeBytes/2 {
		p.statement.Plans.trees.Add(sql, tree)
	}
	return tree, err
}

// holeField numbers a literal that the next statement may have another value for. DuckDB does not read it.
const holeField = own + "hole"

// A mark stands for a hole in a template's SQL. Hole 0 is the time at which the clock was stopped.
func mark(hole int) string { return fmt.Sprint(holeField, hole) }

// shape is a statement's tree, less the values of its holes.
type shape struct {
	key    [sha256.Size]byte
	values []syntax.Node
}

// template is never changed.
type template struct {
	tables  foundTables // all one
	columns []duck.Column
	part    Part
	last    string // It is empty if servers write the answer.
}

// origin is what a part was made from.
type origin struct {
	query      syntax.Node
	alias      string
	conditions []syntax.Node
}

var plainNumber = regexp.MustCompile(`^\d+(\.\d+)?$`)

// sqlOf returns a literal as DuckDB prints it, or "" if it is of a kind that is left in place.
func sqlOf(n syntax.Node) string {
	switch text, isString := n.Literal("STRING"); {
	case isString && !strings.ContainsRune(text, 0):
		return duck.Text(text)
	case slices.Contains([]string{"INTEGER", "NUMERIC"}, n.Child("literal").Text("kind")) && plainNumber.MatchString(text):
		return text
	}
	return ""
}

// findShape returns the query with its holes numbered, if its plan may be kept.
func (p *planner) findShape(query syntax.Node) (syntax.Node, *shape) {
	if p.statement.Plans == nil || p.err != nil || syntax.Size(query) > mostShapeBytes || p.mayReadTimes(query) {
		return query, nil
	}
	now := syntax.ClockText(p.statement.Now)
	s := &shape{values: []syntax.Node{syntax.String(now)}}
	numbered := atHoles(query, false, func(n syntax.Node) syntax.Node {
		s.values = append(s.values, n)
		return n.With(syntax.Node{holeField: len(s.values) - 1})
	})
	rest := atHoles(query, false, func(n syntax.Node) syntax.Node {
		return n.With(syntax.Node{"literal": n.Child("literal").Text("kind")})
	}).Key()
	// No text that stays may pass for a mark, or for the clock's.
	if strings.Contains(rest, holeField) || strings.Contains(rest, now) {
		return query, nil
	}
	s.key = sha256.Sum256(fmt.Append(nil, rest, p.statement.Whole, p.statement.reading()))
	return numbered, s
}

// mayReadTimes reports whether [planner.readTimes] or [planner.readLooseTexts] could go by a text's value, which a kept plan would skip.
func (p *planner) mayReadTimes(query syntax.Node) bool {
	return syntax.Has(query, func(n syntax.Node) bool {
		if text, quoted := n.Literal("STRING"); quoted {
			return p.judges(text) && syntax.NeedsReading(text)
		}
		operand := n.Child("child")
		if text, quoted := operand.Literal("STRING"); quoted && n.TimeCast() != "" {
			return p.judges(text) && !syntax.ReadAlike(n.TimeCast()).MatchString(text)
		}
		return n.Class() == "CAST" && len(n.TimesInCast()) > 0 && p.hasJudgedText(operand)
	})
}

// atHoles changes the plain literals of each WHERE. It passes over subqueries in other clauses, whose text can name a column.
func atHoles(n syntax.Node, inWhere bool, change func(syntax.Node) syntax.Node) syntax.Node {
	switch where := n.Child("where_clause"); {
	case n.Class() == "TYPE", n.Class() != "" && !inWhere:
		return n
	case n.Class() == "SUBQUERY":
		return n.Map(func(child syntax.Node) syntax.Node { return atHoles(child, child.Class() != "", change) })
	case sqlOf(n) != "":
		return change(n)
	case where != nil:
		n = n.With(syntax.Node{"where_clause": atHoles(where, true, change)})
	}
	return n.Map(func(child syntax.Node) syntax.Node { return atHoles(child, inWhere, change) })
}

// fill gives each hole the literal of another node.
func fill(n syntax.Node, value func(hole int) syntax.Node) syntax.Node {
	if hole, is := n[holeField].(int); is {
		return n.With(syntax.Node{"literal": value(hole)["literal"]})
	}
	return n.Map(func(child syntax.Node) syntax.Node { return fill(child, value) })
}

// marked returns n with a mark in each hole, and in place of the clock's time.
func (s *shape) marked(n syntax.Node) syntax.Node {
	now, _ := s.values[0].Literal("STRING")
	var findClock func(n syntax.Node) syntax.Node
	findClock = func(n syntax.Node) syntax.Node {
		if text, _ := n.Literal("STRING"); text == now && n[holeField] == nil {
			return n.With(syntax.Node{holeField: 0})
		}
		return n.Map(findClock)
	}
	return fill(findClock(n), func(hole int) syntax.Node { return syntax.String(mark(hole)) })
}

// writer puts the values in place of the marks. It takes one pass, so no value is itself read as a mark.
func (s *shape) writer() *strings.Replacer {
	var pairs []string
	for hole, value := range s.values {
		pairs = append(pairs, duck.Text(mark(hole)), sqlOf(value))
	}
	return strings.NewReplacer(pairs...)
}

// remember keeps a plan, unless it could depend on a hole's value, or on rows. One whose servers write the answer has no last step.
func (p *planner) remember(s *shape, plan *Plan, last syntax.Node) {
	if s == nil || p.err != nil || p.personal || p.tried != 1 || len(p.parts) != 1 || len(p.tables) != 1 || len(p.parts[0].Joined)+len(p.settled) > 0 || p.narrowedTypes() {
		return
	}
	t := &template{tables: p.found, columns: plan.Columns, part: *p.parts[0]}
	from := t.part.origin
	t.part.SQL, t.part.origin = p.print(s.marked(from.query)), origin{alias: from.alias}
	if plan.IsWhole() {
		t.part.SQL = AsText(t.part.SQL, plan.Columns)
	} else {
		t.last = p.print(s.marked(last))
	}
	t.part.Keys, t.part.Where, t.part.answers = nil, nil, nil
	t.part.top = t.part.top.withQuery(s.marked)
	for _, condition := range from.conditions {
		t.part.origin.conditions = append(t.part.origin.conditions, s.marked(condition))
	}
	if t.part.treeBytes() > mostTreeBytes {
		return
	}
	write := s.writer().Replace
	if p.err == nil && s.isKeptBy(t.part.SQL+t.last, t.last, p.statement.Now) && write(t.part.SQL) == p.parts[0].SQL && write(t.last) == plan.Last {
		p.statement.Plans.templates.Add(s.key, t)
	}
}

// treeBytes is the size of the trees that a template keeps.
func (part *Part) treeBytes() int {
	trees := syntax.Node{"conditions": syntax.List(part.origin.conditions...)}
	if part.top != nil {
		trees["top"] = syntax.List(part.top.query, part.top.winners)
	}
	return syntax.Size(trees)
}

// narrowedTypes reports whether the plan has done that to any table.
func (p *planner) narrowedTypes() bool {
	for _, found := range p.found {
		if !slices.ContainsFunc(p.tables, func(t *Table) bool { return t.Name == found.Name && found.Equal(&t.Table) }) {
			return true
		}
	}
	return false
}

// isKeptBy reports whether all of a plan's marked SQL, and its last step, are free of this statement's values.
func (s *shape) isKeptBy(all, last string, now time.Time) bool {
	// A pass that has made a new literal of a hole's value would leave that value in the plan for good.
	for hole := 1; hole < len(s.values); hole++ {
		if !strings.Contains(all, duck.Text(mark(hole))) {
			return false
		}
	}
	// In the last step, the clock could have decided a LIMIT or a name.
	return !strings.Contains(last, duck.Text(mark(0))) && !strings.Contains(all, syntax.ClockText(now))
}

// recall returns nil unless it has a plan for the shape, and for the table as this statement finds it.
func (p *planner) recall(s *shape) *Plan {
	if s == nil || p.err != nil {
		return nil
	}
	t, known := p.statement.Plans.templates.Get(s.key)
	if !known {
		return nil
	}
	part, tables := t.part, t.tables.again(p.statement.Find)
	if tables == nil {
		return nil
	}
	for _, table := range tables {
		part.Table = table // This client's grant decides its Bounded.
	}
	write := s.writer().Replace
	plan := &Plan{Columns: t.columns, Parts: []*Part{&part}, Last: write(t.last), Recalled: true}
	binds := p.makeTable
	if t.last == "" {
		part.answers, binds = plan, p.binds
	}
	// If these values do not bind, the planner says why in the user's own terms.
	if part.SQL = write(part.SQL); !binds(&part) {
		return nil
	}
	filled := func(n syntax.Node) syntax.Node { return fill(n, func(hole int) syntax.Node { return s.values[hole] }) }
	part.top = part.top.withQuery(filled)
	var conditions []syntax.Node
	for _, condition := range part.origin.conditions {
		conditions = append(conditions, filled(condition))
	}
	p.prune(&part, part.origin.alias, conditions)
	p.parts = plan.Parts
	return plan
}
