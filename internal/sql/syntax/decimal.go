package syntax

import (
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// MostDigits is what a DECIMAL holds.
const MostDigits = 38

// A DECIMAL of no stated size has so many digits before and after its point.
const bareWhole, bareScale = 15, 3

var shortNumber = regexp.MustCompile(`^[+-]?[\d.]{1,1000}([eE][+-]?\d{1,3})?$`)

// ExactCast gives the cast in `1.2504::NUMERIC` the size that its constant needs, where DuckDB would round to three places.
// Past MostDigits, DuckDB then refuses it. Any other Node is returned as it is.
func ExactCast(n Node) Node {
	kind := n.Child("type_expr")
	item := kind
	isList := kind.Text("type_name") == "list" && kind.Len("children") == 1
	if isList {
		item = kind.Children("children")[0]
	}
	if name := strings.ToUpper(item.Text("type_name")); name != "DECIMAL" && name != "NUMERIC" || item.Len("children") > 0 {
		return n
	}
	whole, scale, ok := digitsOf(n.Child("child"))
	switch {
	case !ok:
		return n
	case whole+scale == 0:
		whole, scale = 1, bareScale // NULL must not take whole digits from the type that it shares with its neighbours.
		n = n.With(Node{narrowField: !isList})
	case whole <= bareWhole && scale <= bareScale:
		return n
	default:
		whole = max(whole, bareWhole+bareScale-scale, min(1, MostDigits-scale))
	}
	sized := item.With(Node{"children": List(Integer(int64(whole+scale)), Integer(int64(scale)))})
	if isList {
		sized = kind.With(Node{"children": List(sized)})
	}
	return n.With(Node{"type_expr": sized})
}

// narrowField marks a numeric NULL that has less room than a bare DECIMAL. DuckDB does not read it.
const narrowField = "tidemark_narrow"

// RoomForQuoted makes each such NULL a bare DECIMAL again, where a quoted number would take its type, as in coalesce($1, '12.5').
// In lag($1, 1, 12.5), whose default would take its type too, it gets a type that holds the default.
func RoomForQuoted(n Node) Node {
	if sides := n.Arguments(); (n.Function() == "lag" || n.Function() == "lead") && len(sides) == 3 && sides[0].Is(narrowField) {
		arguments := n.Children("arguments")
		arguments[0] = arguments[0].With(Node{"expression": Call("if", Null(), sides[2].As(""), sides[0].As(""))})
		n = n.With(Node{"arguments": List(arguments...)})
	}
	operands := slices.Concat(n.Children("children"), n.Arguments(), []Node{n.Child("else_expr")})
	for _, field := range []string{"left", "right", "input", "lower", "upper"} {
		operands = append(operands, n.Child(field))
	}
	for _, check := range n.Children("case_checks") {
		operands = append(operands, check.Child("when_expr"), check.Child("then_expr"))
	}
	if slices.ContainsFunc(operands, func(operand Node) bool {
		text, quoted := operand.Literal("STRING")
		return quoted && shortNumber.MatchString(text)
	}) {
		return widened(n)
	}
	return n.Map(RoomForQuoted)
}

func widened(n Node) Node {
	if n.Is(narrowField) {
		return Cast(Null(), "DECIMAL").As(n.Text("alias"))
	}
	return n.Map(widened)
}

// digitsOf returns how many a constant or a list needs on each side of the point. Only NULL needs none.
// An item that is no constant needs those of a bare DECIMAL.
func digitsOf(n Node) (whole, scale int, ok bool) {
	if n.Class() == "CAST" {
		return digitsOf(n.Child("child"))
	}
	if _, null := n.Literal("NULL_LITERAL"); null || n.Function() == "list_value" || n.Type() == "ARRAY_CONSTRUCTOR" {
		for _, item := range append(n.Arguments(), n.Children("children")...) {
			w, s, ok := digitsOf(item)
			if !ok {
				w, s = bareWhole, bareScale
			}
			whole, scale = max(whole, w), max(scale, s)
		}
		return whole, scale, true
	}
	text := strings.TrimSpace(n.Child("literal").Text("text"))
	if !shortNumber.MatchString(text) {
		return 0, 0, false
	}
	value, ok := new(big.Rat).SetString(text)
	if !ok || value.Sign() == 0 {
		return 1, 0, ok
	}
	scale, _ = value.FloatPrec()
	before, _, _ := strings.Cut(strings.TrimLeft(value.FloatString(scale), "-0"), ".")
	return len(before), scale, true
}
