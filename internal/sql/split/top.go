package split

// This file finds the grouped queries that keep only a few of their groups, and can say which by one count or sum.
// Their parts may be filled in rounds. See rounds.go.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// scoreColumn has a group's score, which is at most the sum of those that its shares give it.
const scoreColumn = own + "score"

// top says which of a part's groups can matter: the best few by their scores, or else those whose scores reach a floor.
type top struct {
	// query is the part's, with keys more columns that tell its groups apart, and then scoreColumn.
	query syntax.Node
	keys  int
	// keysAreAll says that no two groups agree on those, and hasLists that a group's row may be of any length.
	keysAreAll, hasLists bool
	// best counts the wanted groups, and winners is the last step that gives them, with scoreColumn at its end.
	best    int64
	winners syntax.Node
	// tiesMatter says that the order goes on after the score.
	tiesMatter bool
	floor      int64
}

func keyColumn(i int) string { return own + "key" + strconv.Itoa(i) }

// MostBest bounds a top's LIMIT and OFFSET together, since a round lists some times as many hashes.
const MostBest = 2000

// topOf returns nil unless a pushed query that aggregates has a top. written is the query as it was before it was split.
func (p *planner) topOf(written syntax.Node, s *pushed, sources []source) (_ *top, added []syntax.Node) {
	modifiers := map[string]syntax.Node{}
	for _, modifier := range written.Children("modifiers") {
		if modifiers[modifier.Type()] != nil || modifier.Type() == "DISTINCT_MODIFIER" {
			return nil, nil
		}
		modifiers[modifier.Type()] = modifier
	}
	if modifiers["LIMIT_MODIFIER"] == nil && written.Child("having") == nil || written.Len("group_sets") > 1 || written.Child("qualify") != nil ||
		syntax.Has(afterWhere(written), isClass("SUBQUERY", "WINDOW", "COLLATE")) {
		return nil, nil
	}
	items := groupedItems{written.Children("select_list"), sources}
	keys, all := p.keysOfGroups(written, items)
	for i, key := range keys {
		added = append(added, key.As(keyColumn(i)))
	}
	if len(added) == 0 {
		return nil, nil
	}
	t := &top{keys: len(keys), keysAreAll: all, hasLists: s.hasLists}
	score := p.byOrder(t, modifiers, items, s)
	if score == nil {
		score = byHaving(t, written, items)
	}
	if score == nil {
		return nil, nil
	}
	return t, append(added, score.As(scoreColumn))
}

// groupedItems are a grouped query's selected items, none of which is a star.
type groupedItems struct {
	items   []syntax.Node
	sources []source
}

// place returns that of the item which a number or a bare name means, or -1. Whether an alias hides a column depends on the clause.
func (g groupedItems) place(n syntax.Node, aliasFirst bool) int {
	if digits, is := n.Literal("INTEGER"); is {
		if at, _ := strconv.Atoi(digits); at >= 1 && at <= len(g.items) {
			return at - 1
		}
	}
	path := n.Names("column_names")
	if len(path) != 1 || !aliasFirst && g.isColumn(path[0]) {
		return -1
	}
	named := func(item syntax.Node) bool { return nameOf(item) == path[0] }
	at := slices.IndexFunc(g.items, named)
	if slices.ContainsFunc(g.items[at+1:], named) {
		return -1
	}
	return at
}

func (g groupedItems) isColumn(name string) bool {
	return slices.ContainsFunc(g.sources, func(s source) bool {
		return duck.Fold(s.alias) == name || slices.ContainsFunc(s.columns, func(c duck.Column) bool { return duck.Fold(c.Name) == name })
	})
}

// keysOfGroups returns values that are the same in all rows of a group. It may not find all: groups that agree
// on those which it finds only share a bound. One that is not so would fail to bind on the servers' groups.
func (p *planner) keysOfGroups(written syntax.Node, g groupedItems) (keys []syntax.Node, all bool) {
	all = true
	if groupsByAll(written) {
		keys = slices.DeleteFunc(slices.Clone(g.items), func(item syntax.Node) bool { return syntax.Has(item, p.does(syntax.Aggregates)) })
		// ALL also takes in the columns that stand beside an aggregate.
		isMixed := func(item syntax.Node) bool {
			return !p.does(syntax.Aggregates)(item) && syntax.Has(item, p.does(syntax.Aggregates))
		}
		all = written.Child("having") == nil && !slices.ContainsFunc(g.items, isMixed)
	}
	for _, key := range written.Children("group_expressions") {
		if at := g.place(key, false); at >= 0 {
			key = g.items[at]
		}
		keys = append(keys, key)
	}
	// An alias inside one could stand for an aggregate, which differs from share to share.
	found := len(keys)
	keys = slices.DeleteFunc(keys, func(key syntax.Node) bool { return !g.readsOnlyColumns(key) })
	return keys, all && len(keys) == found
}

func (g groupedItems) readsOnlyColumns(value syntax.Node) bool {
	return !syntax.Has(value, func(n syntax.Node) bool {
		path := n.Names("column_names")
		return len(path) > 0 && !g.isColumn(path[0])
	})
}

// isScore reports whether a group's value of an aggregate is at most the sum of its shares' values that are above zero.
func isScore(n syntax.Node) bool {
	if n.Class() != "FUNCTION" {
		return false
	}
	return slices.Contains([]string{"count_star", "count"}, n.Function()) || n.Function() == "sum" && !n.Is("distinct")
}

// byOrder returns the score of a query with a LIMIT, if the highest come first. With no order, any groups will do, so each scores 0.
func (p *planner) byOrder(t *top, modifiers map[string]syntax.Node, g groupedItems, s *pushed) (score syntax.Node) {
	last, merged := s.last, syntax.Integer(0)
	score = merged
	if orders := modifiers["ORDER_MODIFIER"].Children("orders"); len(orders) > 0 {
		score = orders[0].Child("expression")
		at := slices.IndexFunc(last.Children("modifiers"), func(n syntax.Node) bool { return n.Type() == "ORDER_MODIFIER" })
		merged = last.Children("modifiers")[at].Children("orders")[0].Child("expression")
		if at := g.place(score, true); at >= 0 {
			score, merged = g.items[at], last.Children("select_list")[at]
		}
		nullsLead := score.Function() == "sum" && strings.HasSuffix(orders[0].Text("null_order"), "FIRST")
		if !isScore(score) || !strings.HasPrefix(orders[0].Text("type"), "DESC") || nullsLead {
			return nil
		}
		t.tiesMatter = len(orders) > 1
	}
	best, limited := p.rowsWanted(modifiers["LIMIT_MODIFIER"])
	if !limited || best == 0 || best > MostBest {
		return nil
	}
	kept := last.Children("modifiers")
	for i, modifier := range kept {
		if modifier.Type() == "LIMIT_MODIFIER" {
			kept[i] = modifier.With(syntax.Node{"limit": syntax.Integer(best), "offset": nil})
		}
	}
	items := append(last.Children("select_list"), merged.As(scoreColumn))
	t.best, t.winners = best, last.With(syntax.Node{"select_list": syntax.List(items...), "modifiers": syntax.List(kept...), "cte_map": syntax.Node{}})
	return score
}

// byHaving returns the score of a query whose HAVING needs it to reach a whole number above zero.
func byHaving(t *top, written syntax.Node, g groupedItems) syntax.Node {
	for _, condition := range syntax.Conditions(written.Child("having")) {
		score := condition.Child("left")
		if at := g.place(score, false); at >= 0 && score.Class() == "COLUMN_REF" {
			score = g.items[at]
		}
		digits, isNumber := condition.Child("right").Literal("INTEGER")
		floor, err := strconv.ParseInt(digits, 10, 50)
		if isNumber && err == nil && floor > 0 && strings.HasPrefix(operators[condition.Type()], ">") && isScore(score) {
			t.floor = floor
			return score
		}
	}
	return nil
}

// noteTop gives a new part its top, if it has one.
func (p *planner) noteTop(part *Part, written syntax.Node, s *pushed, sources []source) {
	t, added := p.topOf(written, s, sources)
	if t == nil {
		return
	}
	query := part.origin.query
	outputs, server := query.Children("select_list"), query.Child("from_table").Subquery()
	for _, item := range added {
		outputs = append(outputs, syntax.Column(item.Text("alias")))
	}
	server = server.With(syntax.Node{"select_list": syntax.List(append(server.Children("select_list"), added...)...)})
	t.query = syntax.Select(outputs, syntax.Derived(server, own+"server"))
	part.top = t
}

// withQuery returns a copy whose query has been changed, or nil for none.
func (t *top) withQuery(change func(syntax.Node) syntax.Node) *top {
	if t == nil {
		return nil
	}
	changed := *t
	changed.query = change(t.query)
	return &changed
}
