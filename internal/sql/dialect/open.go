package dialect

// This file is for calls on parameters that have no values yet. What it gives is only bound, to find their types.

import (
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// open returns a call that implies PostgreSQL's type for each bare parameter, and has the type of PostgreSQL's result.
// DuckDB would choose among its own overloads, and the value would then match no rule.
func (c *call) open() value {
	found := c.rule()
	args, samples := slices.Clone(c.args), slices.Clone(c.args)
	for i, arg := range c.args {
		if !arg.isOpen() {
			continue
		}
		k := c.impliedKind(found, i)
		if k == unknownKind && c.name == "/" && classOf(c.args...)&number != 0 {
			return c.with("*", c.args...) // DuckDB's division would imply a double.
		}
		if k == unknownKind {
			return c.plain()
		}
		args[i], samples[i] = c.to(k, arg), c.to(k, sampleOf(k))
	}
	tried := *c
	c.args, tried.args = args, samples
	if c.node.Class() == "WINDOW" || c.functions.Of(c.node) != 0 {
		return c.plain()
	}
	result, ok := tried.unlessRefused(found)
	if k := result.kind(); ok && !k.is(unknown|untyped|null) { // DuckDB may have no such function.
		return c.sql("CASE WHEN $1 IS NULL THEN CAST(NULL AS "+k.duck+") END", c.call("row", args...)).as(k)
	}
	return c.plain()
}

func sampleOf(k kind) value {
	if k == textKind {
		return quoted("day") // It is a unit of time, and will do for any other text.
	}
	if k == integerKind {
		return whole(1)
	}
	return typed(syntax.Null(), nullKind)
}

// impliedKind returns the type that PostgreSQL gives an argument under some rule. It is unknown where DuckDB's choice takes all the same values, and gives them the same meaning.
func (c *call) impliedKind(found *rule, at int) kind {
	if found == nil {
		return unknownKind
	}
	wanted, others := found.takes[min(at, len(found.takes)-1)], classOf(c.args...)&^(untyped|null)
	switch {
	case c.node.Is("is_operator") && wanted == number && others == float4:
		return realKind
	case c.node.Is("is_operator") && wanted == number && others == float8:
		return doubleKind
	case c.node.Is("is_operator") && wanted == clock && others == clock:
		return kind{duck: "TIME"}
	case c.name == "->>" && at == 1:
		return textKind
	case c.node.Is("is_operator"):
	case wanted == text, wanted == text|interval:
		return textKind
	case wanted == int2|int4, wanted == int4:
		return integerKind
	}
	return unknownKind
}

// unlessRefused applies a rule, and takes back its refusal, which another value might not get.
func (c *call) unlessRefused(found *rule) (_ value, ok bool) {
	if c.stopped() {
		return c.plain(), false
	}
	v := c.follow(found)
	if _, refused := errors.AsType[*Refusal](c.err); refused {
		c.err = nil
		return c.plain(), false
	}
	return v, true
}

func awaitsValue(v value) bool {
	return syntax.Has(v.node, func(n syntax.Node) bool { return n.Class() == "PARAMETER" })
}
