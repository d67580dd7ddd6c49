package dialect

// This file gives a numeric in full: with all the digits and places that it has in PostgreSQL.
//
// A quotient, a root, a deviation or a cast to numeric is approximate here, and so is whatever is made of one, until it is rounded.
// Nothing is sorted, grouped or matched by an approximate value, only by its full form. Where there is none, the statement is refused.

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/sql/division"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (k kind) isApproximate() bool {
	return k.is(inexact) || k.isCut() || k.is(array) && k.item().isApproximate() || k.is(record) && k.rounded
}

// isApproximate asks for no type in a statement that has no rounded numeric.
func (r *rewriter) isApproximate(v value) bool {
	return (r.approximates || r.cuts) && (v.kind().isApproximate() || v.isRecord() && slices.ContainsFunc(v.items, r.isApproximate))
}

// inFull notes how to get v's full form, which is built only if something needs it.
func (v value) inFull(build func() *formula) value {
	v.full = sync.OnceValue(build)
	return v
}

// fullOf returns nil if v has no full form.
func (r *rewriter) fullOf(v value) *formula {
	if v.formula != nil {
		return v.formula
	}
	if v.full != nil {
		if f := v.full(); f != nil {
			return f
		}
	}
	switch v = r.adopt(v, hugeintKind); {
	case v.is(null):
		return operand(r.to(integerKind, v))
	case !v.is(integer|exact) || v.kind().isCut():
		return nil
	case v.kind().rounded: // It has all of its digits, but nothing tells its places.
		r.lacksForm = true
		return r.ofKey(r.key(operand(v)))
	case v.kind().padded:
		return r.apply(division.Padded, operand(v))
	}
	return operand(v)
}

// decidingForm is fullOf for a value that will be written again in that form.
func (r *rewriter) decidingForm(v value) *formula {
	if f := r.fullOf(v); f != nil && r.isRepeatable(v) {
		r.takeReach(v)
		return f
	}
	r.lacksForm = true
	return nil
}

// undecided refuses the statement, unless a later pass finds the form that is lacking.
func (r *rewriter) undecided(decision string) {
	if r.lacksForm = true; r.doubt == nil {
		r.doubt = &Refusal{decision + " " + approximate + " whose last digits are not known", roundOrFloat}
	}
}

// operand takes an exact number, or text that [division.Number] can hold.
func operand(v value) *formula { return &formula{steps: division.Operand, operands: []value{v}} }

// apply returns nil if an operand is. Where the steps would be too many, operands are worked out apart.
func (r *rewriter) apply(step division.Steps, operands ...*formula) *formula {
	if slices.Contains(operands, nil) {
		return nil
	}
	var f formula
	for _, o := range operands {
		if len(o.steps) > (division.MostSteps-1)/len(operands) {
			o = operand(r.sortable(o))
		}
		f.steps, f.operands = f.steps+o.steps, slices.Concat(f.operands, o.operands)
	}
	f.steps += step
	return &f
}

// key is text that sorts and ties as the value does.
func (r *rewriter) key(f *formula) value {
	if f.key != nil {
		return *f.key
	}
	return r.callOn(duck.FormulaAsKey, f, 0, 0).as(textKind)
}

func (r *rewriter) ofKey(key value) *formula {
	f := operand(key)
	f.key = &key
	return f
}

// sortable is text that sorts as the value does, and has its places too.
func (r *rewriter) sortable(f *formula) value {
	return r.callOn(duck.FormulaAsText, f, 0, 0).as(textKind)
}

// fullText is any text that has the value and its places.
func (r *rewriter) fullText(f *formula) value {
	if f.steps == division.Operand {
		return r.to(textKind, f.operands[0])
	}
	return r.sortable(f)
}

// chosen gives v, which is one of some values, the full form that the same choice makes among their texts.
func (r *rewriter) chosen(v value, among []value, asText func(*formula) value, choose func(texts []value) value) value {
	if classOf(among...)&numeric == 0 || !anyRounded(among...) && !v.kind().padded {
		return v
	}
	return v.inFull(func() *formula {
		texts := make([]value, len(among))
		for i, one := range among {
			f := r.fullOf(one)
			if f == nil {
				return nil
			}
			texts[i] = asText(f)
		}
		return operand(choose(texts).as(textKind))
	})
}

// fromKey returns an approximate value of some kind that depends on nothing but its key. Otherwise equal values could differ, and so make two groups.
func (r *rewriter) fromKey(key value, k kind) value {
	f := r.ofKey(key)
	v := r.callOn(duck.FormulaAsDouble, f, 0, 0)
	if _, scale := k.digits(); !k.is(inexact) {
		v = r.workOut(f, scale, 0)
	}
	return v.as(k).inFull(func() *formula { return f })
}

// asGroup is for an expression that may be a group. DuckDB then lets only it and its key be used, and not their operands.
func (r *rewriter) asGroup(v value) value {
	group := value{node: v.node, kind: v.kind, size: v.size, items: v.items, document: v.document}
	if v.parsed != nil && !v.is(text) {
		group.parsed = v.parsed
	}
	if v.formula == nil && v.full == nil || !v.kind().rounded || r.groupsByAll {
		return group
	}
	f := r.fullOf(v)
	if f == nil || !r.isRepeatable(v) {
		return group
	}
	var byKey *formula
	if r.isApproximate(v) {
		key := r.key(f)
		if byKey = r.ofKey(key); !v.kind().isOnlyCut() {
			group = r.fromKey(key, v.kind())
		}
	}
	if !r.groupsByColumns || f.steps != division.Operand || f.operands[0].node.Class() != "COLUMN_REF" {
		return group.inFull(func() *formula { return byKey })
	}
	// Any of its rows has its places, unless the group is rolled up.
	withPlaces := operand(r.sql("CASE WHEN $1 IS NOT NULL THEN min($2) END", group, f.operands[0]).as(textKind))
	if byKey != nil {
		withPlaces.key = byKey.key
	}
	return group.inFull(func() *formula { return withPlaces })
}

// compareInFull is for sides whose own digits may be too few.
func (r *rewriter) compareInFull(operator string, a, b value) (_ value, ok bool) {
	if !r.areDoubtful(a, b) {
		return value{}, false
	}
	left, right := r.decidingForm(a), r.decidingForm(b)
	switch {
	case left == nil || right == nil:
		return value{}, false
	case operator == "COMPARE_DISTINCT_FROM", operator == "COMPARE_NOT_DISTINCT_FROM",
		operator == "COMPARE_EQUAL" && !r.isConstant(a.node) && !r.isConstant(b.node): // A join needs the sides apart.
		return r.comparison(operator, r.key(left), r.key(right)), true
	}
	return r.comparison(operator, r.roughly(r.apply(division.Minus, left, right)), whole(0)), true
}

// roughly has the value's sign, however small it is.
func (r *rewriter) roughly(f *formula) value { return r.workOut(f, places-surePlaces, 0) }

// search rewrites IN, ANY or ALL with a subquery of one column.
func (r *rewriter) search(n, query syntax.Node, left value, c column) (_ value, ok bool) {
	if !r.areDoubtful(left, value{node: syntax.Column("item"), kind: c.kind}) {
		return value{}, false
	}
	source, items := r.overQuery(query, []column{c})
	sought, item := r.decidingForm(left), r.decidingForm(items[0])
	if sought == nil || item == nil {
		return value{}, false
	}
	keys := syntax.Select([]syntax.Node{r.key(item).node}, source)
	return sized(withQuery(n, keys).With(syntax.Node{"child": r.key(sought).node}), booleanKind), true
}
