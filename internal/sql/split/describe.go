package split

// This file says what a statement takes and gives, for clients that ask before they run it.

import (
	"context"
	"slices"
	"strconv"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// Columns returns those that [New] would.
func Columns(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, statement Statement) ([]duck.Column, error) {
	p := &planner{ctx: ctx, conn: conn, functions: functions, statement: statement}
	_, columns := p.bind()
	return columns, p.err
}

// mostGuesses bounds the parameters that are tried one at a time, since each takes a statement.
const mostGuesses = 32

// ParameterTypes returns the types that a statement implies for $1 and so on, as [duck.Conn.ParameterTypes] names them.
func ParameterTypes(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, statement Statement) ([]string, error) {
	written, err := read(ctx, conn, statement.SQL)
	if err != nil {
		return nil, err
	}
	count := 0
	syntax.Walk(written, func(n syntax.Node) bool {
		count = max(count, n.Parameter())
		return true
	})
	if count == 0 {
		return nil, nil
	}
	p := &planner{ctx: ctx, conn: conn, functions: functions, statement: statement}
	uses := map[int]use{}
	query := noteUses(p.vetted(p.resolve(p.adapt(written))), uses)
	found, types := p.parameterTypes(query), make([]string, count)
	for i := 0; i < count && p.err == nil; i++ {
		u, used := uses[i+1]
		if types[i] = found[strconv.Itoa(i+1)]; types[i] == "" && used && i < mostGuesses {
			types[i] = p.typeAlone(query, count, u)
		}
		if types[i] != "" && u.isList {
			types[i] += "[]"
		}
	}
	return types, p.err
}

// mostPlaces bounds those of one parameter that are tried, since each takes a statement.
const mostPlaces = 256

// PlaceTypes returns the types that a statement with values implies for one parameter: in all of its places, and then in each alone.
// DuckDB gives no type to one whose places differ, as in `$1 IS NULL OR n > $1`.
func PlaceTypes(ctx context.Context, conn *duck.Conn, functions *syntax.Functions, statement Statement, number int) (types []string, _ error) {
	written, err := read(ctx, conn, statement.SQL)
	if err != nil {
		return nil, err
	}
	p := &planner{ctx: ctx, conn: conn, functions: functions, statement: statement}
	query := p.vetted(p.resolve(p.adapt(written)))
	for place, places := 0, 0; place <= places && p.err == nil; place++ {
		places = 0
		var fill func(syntax.Node) syntax.Node
		fill = func(n syntax.Node) syntax.Node {
			if n.Parameter() == 0 {
				return n.Map(fill)
			}
			if n.Parameter() == number {
				if places++; place == 0 || place == places {
					return n.With(syntax.Node{"identifier": "1"})
				}
			}
			return statement.Parameters[n.Parameter()-1].As(n.Text("alias"))
		}
		switch filled := fill(query); {
		case places > mostPlaces:
			return nil, syntax.Refuse("a fraction of no known type in so many places")
		case syntax.Size(filled) > syntax.MaxSize:
			return nil, syntax.ErrSize
		default:
			types = append(types, p.parameterTypes(filled)["1"])
		}
	}
	return types, p.err
}

// use is how a statement uses a parameter.
type use struct {
	parameter         syntax.Node
	isList, isOperand bool
}

// noteUses returns n with `x = $1` in place of `x = ANY($1)`, in which DuckDB finds no type.
func noteUses(n syntax.Node, uses map[int]use) syntax.Node {
	list := n.AnyOf()
	n = n.Map(func(child syntax.Node) syntax.Node { return noteUses(child, uses) })
	if _, seen := uses[n.Parameter()]; !seen {
		uses[n.Parameter()] = use{parameter: n}
	}
	if slices.Contains([]string{"+", "-", "*", "/", "//", "%"}, n.Function()) {
		for _, operand := range n.Arguments() {
			uses[operand.Parameter()] = use{parameter: operand, isOperand: true}
		}
	}
	if list.Parameter() == 0 {
		return n
	}
	uses[list.Parameter()] = use{parameter: list, isList: true}
	return syntax.In(n.Child("child"), list).As(n.Text("alias"))
}

// parameterTypes is empty for a query that does not bind. It will say why once it has values.
func (p *planner) parameterTypes(query syntax.Node) map[string]string {
	found, err := p.conn.ParameterTypes(p.ctx, p.print(query))
	p.worked(err)
	return found
}

// typeAlone makes the other parameters NULL, since one that could be of any type stops DuckDB before it has seen the rest.
func (p *planner) typeAlone(query syntax.Node, count int, u use) string {
	with := func(value syntax.Node) syntax.Node {
		values := slices.Repeat([]syntax.Node{syntax.Null()}, count)
		values[u.parameter.Parameter()-1] = value
		filled, err := syntax.Fill(query, values)
		p.fail(err)
		return filled
	}
	if kind := p.parameterTypes(with(u.parameter.With(syntax.Node{"identifier": "1"})))["1"]; kind != "" || !u.isOperand {
		return kind
	}
	// DuckDB chooses among an operator's meanings neither for a parameter nor for a quoted literal.
	// A time is not tried, since only the user knows whether it has a zone.
	for _, kind := range []string{"DECIMAL", "INTEGER", "INTERVAL"} {
		if _, err := p.describe(with(syntax.Cast(syntax.String("1"), kind))); p.worked(err) {
			return kind
		}
	}
	return ""
}
