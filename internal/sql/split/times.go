package split

// This file has each cast to a time read the text that reaches it from a PostgreSQL client. The parameter itself stays as it came.
// If the cast's operand is a constant, it is worked out here, and read as a parameter of that type would be.
// Any other operand is looked at as the statement runs. A parameter that arrives whole is read alike, and other text that DuckDB would misread is an error.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// partOfTime matches text that calls could make into a time.
var partOfTime = regexp.MustCompile(`(?i)\d[^\w]\d+[^\w]\d|\d:\d|(\b|\d)[AP]M\b`)

// timeReader rewrites one statement.
type timeReader struct {
	*planner
	sent   map[string]bool // the parameters that are text
	checks map[timeCheck]syntax.Node
	added  int // the size of their copies
	// doubts tells where a text that DuckDB could misread may arrive, and edits where what calls make of it may.
	doubts, edits *reach
}

// timeCheck is a type to read, and whether the parameter may have been edited. If not, any other text is left alone.
type timeCheck struct {
	kind   string
	edited bool
}

// readTimes is for a query that has been vetted, since it runs parts of it.
func (p *planner) readTimes(query syntax.Node) syntax.Node {
	r := timeReader{planner: p, sent: map[string]bool{}, checks: map[timeCheck]syntax.Node{}}
	for _, value := range p.statement.Parameters {
		for _, item := range append(value.Arguments(), value) {
			if text, quoted := item.Literal("STRING"); quoted {
				r.sent[text] = true
			}
		}
	}
	if !p.statement.PostgreSQLTimes || len(r.sent) == 0 {
		return query
	}
	r.doubts = p.reachOf(query, r.isDoubtful)
	r.edits = p.reachOf(query, func(n syntax.Node) bool { return mayEdit(n) && r.doubts.has(n) })
	return r.read(query)
}

func mayEdit(n syntax.Node) bool {
	switch n.Class() {
	case "CAST":
		return n.Child("type_expr").Len("children") > 0 // It takes text apart.
	case "FUNCTION", "WINDOW", "OPERATOR":
		return n.Type() != "OPERATOR_COALESCE"
	}
	return false
}

func (r *timeReader) isSent(n syntax.Node) bool {
	text, quoted := n.Literal("STRING")
	return quoted && r.sent[text]
}

func (r *timeReader) isDoubtful(n syntax.Node) bool {
	text, _ := n.Literal("STRING")
	return r.isSent(n) && isDoubtful(text)
}

func isDoubtful(text string) bool {
	return partOfTime.MatchString(text) && !syntax.ReadAlike("TIMESTAMPTZ").MatchString(text)
}

func (r *timeReader) read(n syntax.Node) syntax.Node {
	if r.stopped() {
		return n
	}
	n = n.Map(r.read)
	item, depth := n.TimeListCast()
	switch kind, operand := n.TimeCast(), n.Child("child"); {
	case kind != "":
		return n.With(syntax.Node{"child": r.operand(kind, operand)})
	case depth == 1 && (operand.Function() == "list_value" || operand.Type() == "ARRAY_CONSTRUCTOR"):
		items := append(operand.Arguments(), operand.Children("children")...)
		for i := range items {
			items[i] = n.With(syntax.Node{"child": r.operand(item, items[i]), "type_expr": n.Child("type_expr").Children("children")[0], "alias": ""})
		}
		return n.With(syntax.Node{"child": syntax.Call("list_value", items...)})
	case depth > 0 && !r.unchecked && r.doubts.has(operand):
		check := r.check(item, true) // The cast itself may take text apart.
		for range depth {
			check = r.lambda(eachSQL, check)
		}
		return n.With(syntax.Node{"child": apply(check, operand)})
	}
	return n
}

// textOfValue tells whether v is text, and which. One that is too long for a time stays in the worker.
const textOfValue = "(typeof(v) = 'VARCHAR' AND v IS NOT NULL)::VARCHAR, if(strlen(v::VARCHAR) < 1000, v::VARCHAR, ':')"

// operand returns what a cast to some type is to convert in place of n.
func (r *timeReader) operand(kind string, n syntax.Node) syntax.Node {
	if syntax.Has(n, r.varies) {
		if r.doubts.has(n) {
			return r.checked(kind, n)
		}
		return n
	}
	if !syntax.Has(n, r.isSent) {
		return n
	}
	text, isText := n.Literal("STRING")
	if !isText {
		if found := r.evaluate(n, textOfValue); found != nil {
			text, isText = found[1], found[0] == "true"
		}
	}
	if !isText || syntax.ReadAlike(kind).MatchString(text) {
		return n
	}
	if reading := readingOf(kind, text); reading != nil {
		return reading
	}
	// It is not refused yet: a CASE may never come to it, and TRY_CAST gives NULL for what is no time at all.
	return r.checked(kind, n)
}

// readingOf returns text that DuckDB reads as PostgreSQL reads this, or nil. It cannot fail, so that is left to the cast.
func readingOf(kind, text string) syntax.Node {
	value, err := syntax.TimeLiteral([]string{kind}, text)
	switch {
	case err != nil:
		return nil
	case value.Class() == "CONSTANT":
		return value
	case value.Class() == "CAST":
		return value.Child("child")
	}
	return syntax.Call("ifnull", syntax.Cast(tried(value), "VARCHAR"), syntax.String(text))
}

func tried(n syntax.Node) syntax.Node {
	if n.Class() == "CAST" {
		n = n.With(syntax.Node{"try_cast": true})
	}
	return n.Map(tried)
}

func (r *timeReader) varies(n syntax.Node) bool {
	return isClass("COLUMN_REF", "SUBQUERY", "STAR", "POSITIONAL_REFERENCE", "WINDOW")(n) || r.functions.Of(n) != 0
}

// checked returns an expression of n's own type, whatever that is.
func (r *timeReader) checked(kind string, n syntax.Node) syntax.Node {
	if r.unchecked {
		return n
	}
	return apply(r.check(kind, r.edits.has(n)), n)
}

// apply uses a lambda so as to name n only once.
func apply(lambda, n syntax.Node) syntax.Node {
	return syntax.Call("list_extract", syntax.Call("list_transform", syntax.Call("list_value", n), lambda), syntax.Integer(1))
}

// eachSQL checks the items of a list, if it is text or has text.
const eachSQL = `SELECT list_transform([], lambda l: CASE
	WHEN starts_with(typeof(l), 'VARCHAR') THEN cast_to_type(list_transform(l::VARCHAR[], $1), l) ELSE l END)`

// checkSQL fails by a cast, since DuckDB takes no call of error inside TRY.
const checkSQL = `SELECT list_transform([], lambda v: CASE
	WHEN typeof(v) <> 'VARCHAR' OR regexp_matches(trim(v::VARCHAR), $1) THEN v
	WHEN list_contains($2, v::VARCHAR) THEN cast_to_type(list_extract($3, list_position($2, v::VARCHAR)), v)
	WHEN TRY_CAST(v::VARCHAR AS %s) IS NULL OR NOT (%t OR list_contains($4, v::VARCHAR)) THEN v
	WHEN ('this time could be misread, so write it in ISO form: ' || v::VARCHAR)::BOOLEAN THEN v END)`

// check returns the lambda for a type.
func (r *timeReader) check(kind string, edited bool) syntax.Node {
	key := timeCheck{kind, edited}
	if r.checks[key] == nil {
		none := []syntax.Node{syntax.String("")} // An empty list would have no type.
		texts, readings, unread := slices.Clone(none), slices.Clone(none), none
		for _, text := range slices.Sorted(maps.Keys(r.sent)) {
			switch reading := readingOf(kind, text); {
			case !isDoubtful(text):
			case reading == nil:
				unread = append(unread, syntax.String(text))
			default:
				texts, readings = append(texts, syntax.String(text)), append(readings, reading)
			}
		}
		r.checks[key] = r.lambda(fmt.Sprintf(checkSQL, kind, edited), syntax.String(syntax.ReadAlike(kind).String()),
			syntax.Call("list_value", texts...), syntax.Call("list_value", readings...), syntax.Call("list_value", unread...))
	}
	if r.added += syntax.Size(r.checks[key]); r.added > syntax.MaxSize {
		r.fail(syntax.ErrSize)
	}
	return r.checks[key]
}

// lambda returns the one in checkSQL or eachSQL.
func (r *timeReader) lambda(sql string, values ...syntax.Node) syntax.Node {
	query, err := syntax.Parse(r.ctx, r.conn, sql)
	if err == nil {
		query, err = syntax.Fill(query, values)
	}
	if r.fail(err); err != nil {
		return syntax.Null()
	}
	return query.Children("select_list")[0].Arguments()[1]
}
