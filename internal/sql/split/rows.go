package split

// This file splits a query that does not aggregate. A server sends the rows that pass WHERE, less
// those that its own DISTINCT or LIMIT shows to be needless.

import (
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (p *planner) sendRows(s *pushed) {
	needsOtherRows := func(n syntax.Node) bool { return isClass("SUBQUERY", "WINDOW")(n) || p.does(syntax.Unnests)(n) }
	if s.server.Child("qualify") == nil && !syntax.Has(afterWhere(s.server), needsOtherRows) {
		s.server = s.server.With(syntax.Node{"modifiers": syntax.List(p.thin(s)...)})
		return
	}
	// The other items stay, since WHERE may use their aliases. These keep only their aliases, on something
	// that WHERE cannot take. If it means one, the part fails to bind, where it could have found another meaning.
	items, used := s.server.Children("select_list"), namesIn([]any{s.server["select_list"], s.server["where_clause"]})
	for i, item := range items {
		switch alias := item.Text("alias"); {
		case !syntax.Has(item, needsOtherRows):
		case used[duck.Fold(alias)]:
			items[i] = syntax.Call("unnest", syntax.Call("list_value", syntax.Null())).As(alias)
		default:
			items[i] = syntax.Null().As(own + "item")
		}
	}
	s.server = s.server.With(syntax.Node{"select_list": syntax.List(items...), "qualify": nil, "modifiers": []any{}})
}

// sendColumn returns what the part selects for a column of the server's rows. DISTINCT takes those by first.
func (p *planner) sendColumn(s *pushed, column syntax.Node, kind string) syntax.Node {
	isDistinct := func(modifier syntax.Node) bool { return modifier.Type() == "DISTINCT_MODIFIER" }
	if slices.ContainsFunc(s.server.Children("modifiers"), isDistinct) {
		return p.throughFirst(column, kind, s.send)
	}
	return syntax.Column(s.send(column))
}

// cast converts to any type.
func (p *planner) cast(value syntax.Node, kind string) syntax.Node {
	query, err := syntax.Parse(p.ctx, p.conn, "SELECT CAST(NULL AS "+kind+")")
	if p.fail(err); err != nil {
		return value
	}
	return query.Children("select_list")[0].With(syntax.Node{"child": value})
}

// thin returns the DISTINCT, ORDER BY and LIMIT that a server may apply.
func (p *planner) thin(s *pushed) (modifiers []syntax.Node) {
	of := map[string]syntax.Node{}
	for _, modifier := range s.server.Children("modifiers") {
		if of[modifier.Type()] != nil {
			return nil
		}
		of[modifier.Type()] = modifier
	}
	distinct, order := of["DISTINCT_MODIFIER"], of["ORDER_MODIFIER"]
	picksByOrder := distinct.Len("distinct_on_targets") > 0
	if distinct != nil && !picksByOrder {
		// The items that are sent must not make rows differ.
		var numbers []syntax.Node
		for i := range s.columns {
			numbers = append(numbers, syntax.Integer(int64(i+1)))
		}
		distinct = distinct.With(syntax.Node{"distinct_on_targets": syntax.List(numbers...)})
	}
	if distinct != nil {
		modifiers = append(modifiers, distinct)
	}
	rows, limited := p.rowsWanted(of["LIMIT_MODIFIER"])
	if order != nil && (limited || picksByOrder) {
		modifiers = append(modifiers, order)
	}
	if limited {
		modifiers = append(modifiers, of["LIMIT_MODIFIER"].With(syntax.Node{"limit": syntax.Integer(rows), "offset": nil}))
	}
	return modifiers
}

// rowsWanted returns a LIMIT plus its OFFSET, if they are constants.
func (p *planner) rowsWanted(limit syntax.Node) (rows int64, ok bool) {
	if limit.Text("limit_type") != "ROW_COUNT" || limit.Child("limit") == nil {
		return 0, false
	}
	for _, count := range []syntax.Node{limit.Child("limit"), limit.Child("offset")} {
		if count == nil {
			continue
		}
		values := p.evaluate(count, "v::BIGINT::VARCHAR")
		if values == nil {
			return 0, false
		}
		n, err := strconv.ParseUint(values[0], 10, 60)
		if err != nil {
			return 0, false
		}
		rows += int64(n)
	}
	return rows, true
}
