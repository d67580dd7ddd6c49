package split

// This file finds the range and the keys outside which no row can meet a part's conditions.
// Servers still test the conditions, so too wide a range costs only time.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/schema"
	"github.com/tidemark/tidemark/internal/sql/syntax"
	"github.com/tidemark/tidemark/placement"
)

// test is a condition of the form `column operator value`, which holds for one of its values.
type test struct {
	operator string
	values   []syntax.Node
}

var (
	operators = map[string]string{
		"COMPARE_EQUAL": "=", "COMPARE_LESSTHAN": "<", "COMPARE_LESSTHANOREQUALTO": "<=", "COMPARE_GREATERTHAN": ">", "COMPARE_GREATERTHANOREQUALTO": ">=",
	}
	mirror = strings.NewReplacer("<", ">", ">", "<")
)

// testsOf returns the conditions that compare a bare column with something.
func testsOf(conditions []syntax.Node, alias, column string) (tests []test) {
	column = duck.Fold(column)
	is := func(n syntax.Node) bool {
		path := n.Names("column_names")
		return slices.Equal(path, []string{column}) || slices.Equal(path, []string{alias, column})
	}
	for _, c := range conditions {
		switch operator, children := operators[c.Type()], c.Children("children"); {
		case operator != "" && is(c.Child("left")):
			tests = append(tests, test{operator, []syntax.Node{c.Child("right")}})
		case operator != "" && is(c.Child("right")):
			tests = append(tests, test{mirror.Replace(operator), []syntax.Node{c.Child("left")}})
		case c.Type() == "COMPARE_BETWEEN" && is(c.Child("input")):
			tests = append(tests, test{"between", []syntax.Node{c.Child("lower"), c.Child("upper")}})
		case c.Type() == "COMPARE_IN" && is(children[0]):
			tests = append(tests, test{"=", children[1:]})
		}
	}
	return tests
}

// impliedTests is testsOf, and also has one for each OR whose every branch needs the column to equal something.
func impliedTests(conditions []syntax.Node, alias, column string) []test {
	tests := testsOf(conditions, alias, column)
	for _, c := range conditions {
		if c.Type() != "CONJUNCTION_OR" {
			continue
		}
		either := test{operator: "="}
		lacksOne := slices.ContainsFunc(c.Children("children"), func(branch syntax.Node) bool {
			own := impliedTests(syntax.Conditions(branch), alias, column)
			at := slices.IndexFunc(own, func(t test) bool { return t.operator == "=" })
			if at >= 0 {
				either.values = append(either.values, own[at].values...)
			}
			return at < 0
		})
		if !lacksOne {
			tests = append(tests, either)
		}
	}
	return tests
}

// mostTimes bounds the values of one condition that are worked out, since each takes a statement.
const mostTimes = 16

func (p *planner) prune(part *Part, alias string, conditions []syntax.Node) {
	t := &part.Table.Table
	conditions = slices.Clone(conditions)
	part.MayPruneMore = p.statement.GathersNothing && len(p.settled) > 0 && syntax.Has(syntax.List(conditions...), isClass("SUBQUERY"))
	for i := 0; i < len(conditions) && !part.MayPruneMore; i++ {
		conditions[i] = p.withAnswers(conditions[i])
	}
	part.Start, part.End = placement.NoStart, placement.NoEnd
	for _, test := range impliedTests(conditions, alias, t.Time) {
		start, end, ok := p.span(t, test)
		if ok && !strings.HasPrefix(test.operator, "<") {
			part.Start = max(part.Start, start)
		}
		if ok && !strings.HasPrefix(test.operator, ">") {
			part.End = min(part.End, end)
		}
	}
	// A router takes no empty range, and then any will do.
	part.End = max(part.End, part.Start+1)

	part.Where = p.whereOf(part.Table, alias, conditions)

	key, _ := t.Column(t.Key)
	for _, test := range impliedTests(conditions, alias, t.Key) {
		if keys := keysOf(key, test); keys != nil && (part.Keys == nil || len(keys) < len(part.Keys)) {
			part.Keys = keys
		}
	}
}

// span returns a range that holds every time which could equal one of a test's values.
func (p *planner) span(t *schema.Table, test test) (start, end int64, ok bool) {
	if len(test.values) > mostTimes {
		return 0, 0, false
	}
	column, _ := t.Column(t.Time)
	start, end = placement.NoEnd, placement.NoStart
	var slack int64
	// DuckDB gives the column and all the values one type, and reads a quoted value as that. So it is read as each that could be it.
	kinds := []string{column.Type}
	include := func(value syntax.Node) bool {
		kind, millis, beginsMilli, ok := p.timeOf(t, value)
		needed, comparable := slackBetween(column.Type, kind)
		if schema.IsTemporal(kind) && kind != "DATE" && !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
		slack = max(slack, needed)
		start = min(start, millis)
		// "Before midnight" must not reach the next day's segment.
		if test.operator != "<" || !beginsMilli {
			millis++
		}
		end = max(end, millis)
		return ok && comparable
	}
	var quoted []syntax.Node
	for _, value := range test.values {
		if _, bare := value.Literal("STRING"); bare {
			quoted = append(quoted, value)
		} else if !include(value) {
			return 0, 0, false
		}
	}
	for _, kind := range kinds {
		for _, value := range quoted {
			if !include(syntax.Cast(value, strings.Replace(kind, " WITH TIME ZONE", "TZ", 1))) {
				return 0, 0, false
			}
		}
	}
	if slack > 1 && p.isInUTC() { // Its clocks never change.
		slack = 1
		if column.Type == "TIMESTAMP" && !slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasSuffix(kind, "_NS") }) {
			slack = 0
		}
	}
	return start - slack, end + slack, true
}

// timeOf returns a constant's type, and its millisecond as a value of a table's time.
func (p *planner) timeOf(t *schema.Table, value syntax.Node) (kind string, millis int64, beginsMilli, ok bool) {
	column, _ := t.Column(t.Time)
	if at, ok := plainMoment(column, t.Unit, value); ok {
		return at.kind, at.millis, at.beginsMilli, true
	}
	cast, begins := "TRY_CAST(v AS "+column.Type+")", "false"
	if schema.IsTemporal(column.Type) {
		begins = "TRY(epoch_ns(" + cast + ") % 1000000 = 0 AND " + cast + " = v)"
	}
	found := p.evaluate(value, fmt.Sprintf("typeof(v), (%s)::VARCHAR, (%s)::VARCHAR", t.Millis(cast), begins))
	if found == nil {
		return "", 0, false, false
	}
	millis, err := strconv.ParseInt(found[1], 10, 62)
	return found[0], millis, found[2] == "true", err == nil
}

// moment is where a constant lies among a table's times.
type moment struct {
	kind   string // the constant's own type
	millis int64
	// beginsMilli matters since "before midnight" must not reach the next day's segment.
	beginsMilli bool
}

var plainTimestamp = regexp.MustCompile(`^(19|20)\d\d-\d\d-\d\d \d\d:\d\d:\d\d(\.\d{1,6})?$`)

// plainMoment saves two calls to DuckDB for the two commonest constants.
func plainMoment(column duck.Column, unit schema.Unit, value syntax.Node) (_ moment, ok bool) {
	if digits, is := value.Literal("INTEGER"); is && column.Type == "BIGINT" && unit == schema.Milliseconds {
		millis, err := strconv.ParseInt(digits, 10, 62)
		return moment{kind: column.Type, millis: millis}, err == nil
	}
	text, isText := value.Child("child").Literal("STRING")
	kind := value.Child("type_expr")
	if !isText || column.Type != "TIMESTAMP" || !strings.EqualFold(kind.Text("type_name"), column.Type) || kind.Len("children") > 0 || !plainTimestamp.MatchString(text) {
		return moment{}, false
	}
	at, err := time.Parse(time.DateTime, text)
	return moment{column.Type, at.UnixMilli(), at.Nanosecond()%1e6 == 0}, err == nil
}

// slackBetween returns how many milliseconds a column's value can move when DuckDB converts it to compare it with another type.
func slackBetween(column, value string) (slack int64, comparable bool) {
	switch {
	case schema.IsInteger(column):
		// As a float, it could move by any amount.
		return 0, schema.IsInteger(value) || strings.HasPrefix(value, "DECIMAL")
	case schema.IsZoned(value) && !schema.IsZoned(column), schema.IsZoned(column) && value == "TIMESTAMP_NS":
		// Where clocks change, local times are not in the order of their instants. Some zones have skipped a whole day.
		return (25 * time.Hour).Milliseconds(), true
	case column != value && strings.HasSuffix(column, "_NS"):
		return 1, schema.IsTemporal(value)
	}
	return 0, schema.IsTemporal(value)
}

// keysOf returns nil unless each value is a literal that only one text of the key can equal.
func keysOf(key duck.Column, test test) (keys []string) {
	if test.operator != "=" {
		return nil
	}
	for _, value := range test.values {
		// A parameter of a known type is a cast of its text.
		if kind := value.Child("type_expr"); kind.Len("children") == 0 {
			if to := strings.ToUpper(kind.Text("type_name")); to == key.Type || schema.IsInteger(to) && schema.IsInteger(key.Type) {
				value = value.Child("child")
			}
		}
		text, ok := value.Literal("STRING")
		if schema.IsInteger(key.Type) {
			_, number := value.Literal("INTEGER")
			n, err := strconv.ParseInt(text, 10, 64)
			text, ok = strconv.FormatInt(n, 10), err == nil && (ok || number)
		}
		if !ok {
			return nil
		}
		keys = append(keys, text)
	}
	return keys
}

// evaluate selects some texts, in which v is the value of a constant. It returns nil if there is no such value.
func (p *planner) evaluate(constant syntax.Node, texts string) []string {
	if syntax.Has(constant, isClass("COLUMN_REF", "SUBQUERY", "STAR", "POSITIONAL_REFERENCE")) {
		return nil
	}
	sql := p.print(syntax.Select([]syntax.Node{constant.As("v")}, syntax.NoSource()))
	if p.err != nil {
		return nil
	}
	values, err := p.conn.Row(p.ctx, "SELECT "+texts+" FROM ("+sql+")")
	if !p.worked(err) {
		return nil
	}
	return values
}
