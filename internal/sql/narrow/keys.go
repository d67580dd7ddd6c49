package narrow

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/scan"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// monday is 3 January 2000. Weeks start there, as do the buckets of time_bucket.
const monday = 10959 * scan.Day

// truncations are the units of date_trunc, and parts those of date_part. Each part is also a function.
var (
	truncations = map[string]scan.Key{
		"second": {Width: scan.Second, Form: scan.Start}, "minute": {Width: scan.Minute, Form: scan.Start}, "hour": {Width: scan.Hour, Form: scan.Start},
		"day": {Width: scan.Day, Form: scan.Start}, "week": {Width: 7 * scan.Day, Origin: monday, Form: scan.Start},
		"month": {Width: scan.Day, Form: scan.MonthStart}, "quarter": {Width: scan.Day, Form: scan.QuarterStart}, "year": {Width: scan.Day, Form: scan.YearStart},
	}
	parts = map[string]scan.Key{
		"minute": {Width: scan.Minute, Form: scan.MinuteOfHour}, "hour": {Width: scan.Hour, Form: scan.HourOfDay},
		"dow": {Width: scan.Day, Form: scan.DayOfWeek}, "dayofweek": {Width: scan.Day, Form: scan.DayOfWeek}, "isodow": {Width: scan.Day, Form: scan.DayOfISOWeek},
		"day": {Width: scan.Day, Form: scan.DayOfMonth}, "month": {Width: scan.Day, Form: scan.MonthOfYear}, "year": {Width: scan.Day, Form: scan.Year},
	}
)

var (
	bigint    = scan.TypeOf("BIGINT")
	double    = scan.TypeOf("DOUBLE")
	date      = scan.TypeOf("DATE")
	timestamp = scan.TypeOf("TIMESTAMP")
	instant   = scan.TypeOf("TIMESTAMP WITH TIME ZONE")
)

// key requires something that servers can group by, and returns its type too.
func (c *compiler) key(n syntax.Node) (key scan.Key, t scan.Type) {
	if !c.try(func() { key, t = c.plainKey(n) }) {
		key = scan.Key{}
		key.Column, t = c.formula(n, true)
	}
	return key, t
}

// bareColumn is [compiler.column] with no formula.
func (c *compiler) bareColumn(n syntax.Node) (at int, t scan.Type) {
	if n = c.unwidened(n, false); c.require(c.isColumn(n)) {
		return c.column(n)
	}
	return 0, t
}

// localHour returns x if an expression is how PostgreSQL's dialect truncates an instant x to its hour. It differs from date_trunc only where the scan declines.
func (c *compiler) localHour(n syntax.Node) syntax.Node {
	children := n.Children("children")
	if n.Type() != "OPERATOR_COALESCE" || len(children) != 2 || children[0].Function() != "-" {
		return nil
	}
	column, _, ok := c.named(children[1])
	if !ok || scan.TypeOf(column.Type) != instant {
		return nil
	}
	form, err := syntax.Parse(c.ctx, c.conn, fmt.Sprintf("SELECT coalesce(%s - to_microseconds(minute(%[1]s) * 60000000 + microsecond(%[1]s)), %[1]s)", duck.Name(column.Name)))
	if c.fail(err); err != nil || c.bare(form.Children("select_list")[0]).Key() != c.bare(n).Key() {
		return nil
	}
	return children[1]
}

// plainKey requires a key that needs no formula.
func (c *compiler) plainKey(n syntax.Node) (key scan.Key, t scan.Type) {
	c.require(isPlain(n))
	n = mapAll(n, withoutHole)
	name, arguments := n.Function(), n.Arguments()
	var unit string
	if len(arguments) == 2 {
		unit, _ = arguments[0].Literal("STRING")
	}
	switch {
	case n.Class() == "COLUMN_REF":
		key.Column, t = c.bareColumn(n)
		return key, t
	case c.localHour(n) != nil:
		return c.timeKey(truncations["hour"], n.Children("children")[1])
	case n.Class() == "CAST" && isWholeDecimal(n.Child("type_expr")): // As PostgreSQL's dialect gives a part of a time.
		key, t = c.plainKey(n.Child("child"))
		c.require(t == bigint)
		return key, scan.Type{Class: scan.Decimal, Digits: wholeDigits}
	case n.Class() == "CAST" && castType(n) == date:
		key, _ = c.timeKey(scan.Key{Width: scan.Day, Form: scan.Days}, n.Child("child"))
		return key, date
	case len(arguments) == 1:
		key, _ = c.timeKey(parts[name], arguments[0])
		return key, bigint
	case !c.require(len(arguments) == 2):
		return key, t
	case name == "date_part":
		key, _ = c.timeKey(parts[duck.Fold(unit)], arguments[1])
		return key, bigint
	case name == "date_trunc":
		if key, t = c.timeKey(truncations[duck.Fold(unit)], arguments[1]); t == date {
			t = timestamp
		}
		return key, t
	case name == "time_bucket":
		width, ok := c.fixed().interval(arguments[0])
		if key, t = c.timeKey(scan.Key{Width: width.micros(), Origin: monday, Form: scan.Start}, arguments[1]); t == date {
			key.Form = scan.Days
		}
		c.require(ok && !key.Local)
		return key, t
	}
	return c.integerKey(name, arguments[0], arguments[1]), bigint
}

// wholeDigits hold any BIGINT.
const wholeDigits = 19

func isWholeDecimal(kind syntax.Node) bool {
	sizes := kind.Children("children")
	return duck.Fold(kind.Text("type_name")) == "decimal" && len(sizes) == 2 &&
		sizes[0].Child("literal").Text("text") == fmt.Sprint(wholeDigits) && sizes[1].Child("literal").Text("text") == "0"
}

// timeKey puts a key of microseconds on a column, and returns the column's type.
func (c *compiler) timeKey(key scan.Key, column syntax.Node) (_ scan.Key, t scan.Type) {
	key.Column, t = c.bareColumn(column)
	key.Local = t == instant && c.zone != nil
	c.require(key.Width > 0 && t.IsTime())
	if t == date {
		c.require(key.Width%scan.Day == 0)
		key.Width, key.Origin = key.Width/scan.Day, key.Origin/scan.Day
	}
	return key, t
}

// integerKey takes x // n, x // n * n, and x - x % n.
func (c *compiler) integerKey(operator string, left, right syntax.Node) (key scan.Key) {
	width := func(n syntax.Node) int64 {
		value, ok := c.fixed().constant(n)
		c.require(ok && value.class == scan.Integer && value.n > 0)
		return value.n
	}
	switch {
	case operator == "//":
		var t scan.Type
		key.Column, t = c.bareColumn(left)
		c.require(t.Class == scan.Integer && t.Zero() != 0)
		key.Width, key.Form = width(right), scan.Quotient
		return key
	case operator == "*" && left.Function() == "//" && left.Len("arguments") == 2:
		key = c.integerKey("//", left.Arguments()[0], left.Arguments()[1])
		c.require(width(right) == key.Width)
	case c.require(operator == "-" && right.Function() == "%" && right.Len("arguments") == 2):
		key = c.integerKey("//", right.Arguments()[0], right.Arguments()[1])
		same, _ := c.bareColumn(left)
		c.require(same == key.Column)
	}
	key.Form = scan.Multiple
	return key
}

// fixed evaluates the constants that are part of the shape. It has no clock, and fills no hole.
func (c *compiler) fixed() *values { return &values{zone: c.zone, inDialect: c.inDialect} }
