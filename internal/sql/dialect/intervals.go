package dialect

// This file does arithmetic with intervals, whose months, days and clock PostgreSQL takes in that order.

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

// These give the three fields of an interval.
const (
	monthsSQL = "(12 * year($1) + month($1))"
	daysSQL   = "day($1)"
	microsSQL = "(hour($1) * 3600000000 + minute($1) * 60000000 + microsecond($1))"
)

// plainInterval matches text that both read alike.
const plainInterval = `^ *(-?\d+ ?(year|month|mon|week)s? *)*(-?\d+(\.\d{1,3})? ?(day|hour|minute|min|second|sec)s? *)*(-?\d+:\d\d(:\d\d(\.\d{1,6})?)?)?$`

// fields are an interval's months, days and microseconds.
type fields [3]int64

// fieldsOf works out those of an interval that is the same for every row, and is not NULL.
func (r *rewriter) fieldsOf(span value) (f fields, ok bool) {
	text, ok := r.evaluate(r.sql("concat_ws(' ', "+monthsSQL+", "+daysSQL+", "+microsSQL+")", span))
	_, err := fmt.Sscan(text, &f[0], &f[1], &f[2])
	return f, ok && err == nil
}

var makeField = [len(fields{})]string{"to_months", "to_days", "to_microseconds"}

func (r *rewriter) fieldAlone(f fields, i int) value {
	return r.call(makeField[i], typed(syntax.Integer(f[i]), bigintKind)).as(intervalKind)
}

// oneField matches an interval as it is most often written, which spares a question to DuckDB.
var oneField = regexp.MustCompile(`^(?i:[1-9]\d* ?(?:(year|month|week|day)|hour|minute|second)s?)$`)

// move adds an interval to a time, or subtracts it. An instant goes by months and days on its zone's calendar, one after the other.
func (c *call) move(v, span value) value {
	if span.is(untyped) {
		span = c.to(intervalKind, span)
	}
	if v.is(untyped) && span.is(interval) {
		v = c.to(intervalKind, v)
	}
	if !v.is(instant) || !span.is(interval) {
		return c.with(c.name, v, span)
	}
	own, local := v.kind(), timestampKind
	if own != instantKind {
		local = kind{duck: "TIMESTAMP_NS"}
	}
	byClock := func(v, by value) value { return c.with(c.name, v, by).as(own) }
	byCalendar := func(v, by value) value { return c.to(own, c.with(c.name, c.to(local, v), by).as(local)) }
	written, _ := span.node.Child("child").Literal("STRING")
	if match := oneField.FindStringSubmatch(written); match != nil && match[1] == "" {
		return byClock(v, span)
	} else if match != nil {
		return byCalendar(v, span)
	}
	if c.isConstant(span.node) {
		if f, ok := c.fieldsOf(span); ok {
			for i, step := range []func(v, by value) value{byCalendar, byCalendar, byClock} {
				if f[i] != 0 {
					v = step(v, c.fieldAlone(f, i))
				}
			}
			return v
		}
	}
	for i, field := range []string{monthsSQL, daysSQL} {
		count := c.sql(field+"::INTEGER", span)
		v = c.sql("CASE WHEN $1 = 0 THEN $2 ELSE $3 END", count, v, byCalendar(v, c.call(makeField[i], count))).as(own)
	}
	return byClock(v, c.sql("to_microseconds("+microsSQL+")", span))
}

// scaleSQL is PostgreSQL's interval_mul and interval_div: what is left of the months passes to the days, and that of the days to the clock.
// DuckDB takes a.b for a column's field before a lambda's, so these have unlikely names.
const scaleSQL = `list_transform(list_transform(list_transform(list_transform([{'span': $1, 'by': $2}],
	lambda given_: {'months': %[2]s %[1]s given_.by, 'days': %[3]s %[1]s given_.by, 'micros': %[4]s %[1]s given_.by}),
	lambda scaled_: {'a': scaled_, 'spill': ((scaled_.months - trunc(scaled_.months)) * 30 * 1000000)::BIGINT / 1000000}),
	lambda spilt_: {'a': spilt_.a, 'spill': spilt_.spill, 'seconds': ((spilt_.a.days - trunc(spilt_.a.days) + spilt_.spill - trunc(spilt_.spill)) * 86400 * 1000000)::BIGINT / 1000000}),
	lambda settled_: to_months(trunc(settled_.a.months)::INTEGER) + to_days((trunc(settled_.a.days) + trunc(settled_.spill) + trunc(settled_.seconds / 86400))::INTEGER)
		+ to_microseconds((settled_.a.micros + settled_.seconds %% 86400 * 1000000)::BIGINT))[1]`

// scale multiplies or divides an interval.
func (r *rewriter) scale(operator string, span, by value) value {
	span = r.to(intervalKind, span)
	if _, scale := by.kind().digits(); operator == "*" && by.is(exact) && scale == 0 {
		by = r.to(bigintKind, by)
	}
	if operator == "*" && by.is(integer) {
		return r.sql("$1 * $2", span, by).as(intervalKind)
	}
	of := strings.NewReplacer("$1", "given_.span").Replace
	scaled := r.sql(fmt.Sprintf(scaleSQL, operator, of(monthsSQL), of(daysSQL), of(microsSQL)), span, r.to(doubleKind, by)).as(intervalKind)
	if r.isConstant(span.node) && r.isConstant(by.node) { // A condition with a lambda would not prune.
		if f, ok := r.fieldsOf(scaled); ok {
			return r.sql("$1 + $2 + $3", r.fieldAlone(f, 0), r.fieldAlone(f, 1), r.fieldAlone(f, 2)).as(intervalKind)
		}
	}
	return scaled
}
