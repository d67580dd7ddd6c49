package dialect

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/syntax"
)

var timeRules = []rule{
	{"-", takes(date, date), func(c *call) value { return c.to(integerKind, c.with("-", c.times(dateKind)...)) }},
	{"-", takes(date|timestamp, date|timestamp), func(c *call) value { return c.with("-", c.times(timestampKind)...) }},
	{"-", takes(moment, moment), func(c *call) value { // DuckDB would count the days of the zone's calendar.
		return c.sql("timezone('UTC', $1) - timezone('UTC', $2)", c.times(instantKind)...)
	}},
	{"-", takes(clock, clock), means("to_microseconds(epoch_us($1::TIME) - epoch_us($2::TIME))")},
	{"+ -", takes(timestamp|instant|clock|interval, interval), func(c *call) value { return c.move(c.args[0], c.args[1]) }},
	{"+", takes(interval, timestamp|instant|clock), func(c *call) value { return c.move(c.args[1], c.args[0]) }},
	{"* /", takes(interval, number), func(c *call) value { return c.scale(c.name, c.args[0], c.args[1]) }},
	{"*", takes(number, interval), func(c *call) value { return c.scale(c.name, c.args[1], c.args[0]) }},
	{"age", takes(moment, moment), (*call).age},
	{"date_part " + extractName, takes(text, moment|clock|zonedClock|interval), (*call).part},
	{"date_trunc", takes(text, moment|interval|clock), (*call).truncate},
	{"date_trunc", takes(text, moment, text), refused("truncate x AT TIME ZONE z")},
	{"timezone", takes(text|interval, moment), func(c *call) value { return c.atZone(c.args[0], c.args[1]) }},
	{"timezone", takes(text|interval, clock|zonedClock), refused("convert a timestamp")},
	{"to_timestamp", takes(integer), nil},
	{"to_timestamp", takes(number), means("make_timestamptz((($1::DOUBLE - 946684800) * 1000000)::BIGINT + 946684800000000)")},
	{"to_timestamp to_date", takes(text, text), (*call).fromFormat},
	{"to_char", takes(moment, text), (*call).toChar},
	{"to_char", takes(number|interval|clock, text), refused("use printf, or round and a cast to text")},
	{"date_bin", takes(interval, moment, moment), (*call).bin},
	{"make_date make_time", takes(integer, integer, number), (*call).makeTime},
	{"make_timestamp make_timestamptz", takes(integer, integer, integer, integer, integer, number, more), (*call).makeTime},
}

// times converts those arguments that are not of a kind's class. A column in nanoseconds stays as it is.
func (c *call) times(k kind) []value {
	return each(c.args, func(v value) value {
		if v.is(k.class()) {
			return v
		}
		return c.to(k, v)
	})
}

// age refuses an infinity, for which PostgreSQL 15 gives a number of no meaning.
func (c *call) age() value {
	k := instantKind
	if all := classOf(c.args...); all&timestamp != 0 && all&instant == 0 {
		k = timestampKind
	}
	both := c.times(k)
	return c.unless(c.sql("isinf($1) OR isinf($2)", both...), "the age of an infinite time", "test it with isfinite", c.with("age", both...))
}

// bin counts strides of the clock from its origin, whatever the zone does.
func (c *call) bin() value {
	k, build := instantKind, "make_timestamptz"
	if all := classOf(c.args[1:]...); all&timestamp != 0 && all&instant == 0 {
		k, build = timestampKind, "make_timestamp"
	}
	stride, source, origin := c.to(intervalKind, c.args[0]), c.to(k, c.args[1]), c.to(k, c.args[2])
	binned := c.sql(build+"(epoch_us($2) - ((epoch_us($2) - epoch_us($3)) % epoch_us($1) + epoch_us($1)) % epoch_us($1))", stride, source, origin).as(k)
	return c.unless(c.sql(monthsSQL+" <> 0 OR epoch_us($1) <= 0 OR isinf($2) OR isinf($3)", stride, source, origin),
		"date_bin of an infinite time, or by months or by nothing,", "use date_trunc", binned)
}

// makeTime counts years with no 0, and rounds half a microsecond to the even one.
func (c *call) makeTime() value {
	args, last := c.args[:min(6, len(c.args))], min(6, len(c.args))-1
	if year, ok := c.constantInteger(args[0]); c.name != "make_time" && (!ok || year < 0) {
		args[0] = c.sql("$1 + ($1 < 0)::INTEGER", c.to(integerKind, args[0]))
	}
	if c.name != "make_date" && !args[last].is(integer) {
		args[last] = c.sql("($1 * 1000000)::BIGINT / 1000000", c.to(doubleKind, args[last]))
	}
	if c.name != "make_timestamptz" {
		return c.with(c.name, args...)
	}
	local := c.call("make_timestamp", args...).as(timestampKind)
	if len(c.args) == len(args) {
		return c.to(instantKind, local)
	}
	if zone, _ := c.constant(c.args[6]); strings.IndexAny(zone, "+-0123456789") == 0 { // Here alone a bare offset is to the east.
		return c.refuseLater("an offset as the zone of make_timestamptz", "give a name, such as Europe/Berlin", c.to(instantKind, local))
	}
	return c.atZone(c.args[6], local)
}

// units has PostgreSQL's spellings of each.
var units = func() map[string]string {
	all := map[string]string{}
	for _, spellings := range []string{
		"microsecond microseconds us usec usecs usecond useconds", "millisecond milliseconds ms msec msecs msecond mseconds",
		"second seconds s sec secs", "minute minutes m min mins", "hour hours h hr hrs", "day days d", "week weeks w", "month months mon mons",
		"quarter qtr", "year years y yr yrs", "decade decades dec decs", "century centuries c cent", "millennium millennia mil mils",
		"epoch", "dow", "isodow", "doy", "isoyear", "julian j jd", "timezone", "timezone_hour timezone_h", "timezone_minute timezone_m",
	} {
		for word := range strings.FieldsSeq(spellings) {
			all[word] = strings.Fields(spellings)[0]
		}
	}
	return all
}()

// unit is "" for one that PostgreSQL lacks.
func (c *call) unit() (unit string, constant bool) {
	word, constant := c.constant(c.args[0])
	return units[strings.ToLower(word)], constant
}

const varyingUnit, giveUnit = "a unit of time that varies", "choose among constants with CASE"

// part is a numeric for extract, and a double for date_part.
func (c *call) part() value {
	unit, constant := c.unit()
	v := c.args[1]
	if !constant {
		return c.unless(c.sql("$1 IS NOT NULL", c.args[0]), varyingUnit, giveUnit, c.plain())
	}
	if unit == "" || v.is(untyped|null) {
		return c.plain()
	}
	// DuckDB gives NULL for every part of an infinity, and PostgreSQL an infinity for these.
	ifFinite := func(part value) value {
		if v.is(moment) && !c.isFinite(v) && strings.Contains("epoch julian year isoyear decade century millennium", unit) {
			return c.unless(c.sql("isinf($1)", v), "the "+unit+" of an infinite time", "test it with isfinite", part)
		}
		return part
	}
	part := c.exactPart(unit, v)
	var unscaled *value
	switch {
	case c.name == "date_part":
		part = c.to(doubleKind, part)
	case part.is(integer):
		part, unscaled = c.to(decimalKind(19, 0), part), new(ifFinite(part))
	case unit == "epoch" && v.is(timestamp|instant):
		unscaled = new(ifFinite(c.call("epoch_us", v)))
	}
	part = ifFinite(part)
	part.unscaled = unscaled
	return part
}

// isFinite knows only of the clock, whose parts must stay constants by which segments can be pruned.
func (c *call) isFinite(v value) bool { return v.node.Function() == "now" || syntax.IsKeyword(v.node) }

func (c *call) exactPart(unit string, v value) value {
	micros := func(template string, scale int) value {
		return c.sql(fmt.Sprintf("CAST(%s AS DECIMAL(30, 0)) * 0.%0*d", template, scale, 1), v)
	}
	switch {
	case unit == "second":
		return micros("microsecond($1)", 6)
	case unit == "millisecond":
		return micros("microsecond($1)", 3)
	case unit == "epoch" && v.is(date):
		return c.sql("epoch($1)::BIGINT", v)
	case unit == "epoch" && v.is(timestamp|instant|clock):
		return micros("epoch_us($1)", 6)
	case unit == "epoch" && v.is(interval): // A year has 365.25 days.
		return micros("epoch_us($1)::HUGEINT + year($1) * 453600000000", 6)
	case unit == "epoch", unit == "julian" && !v.is(date):
		return c.refuse("the "+unit+" of this type", "cast the value to date or timestamp")
	case unit == "julian":
		return c.sql("($1 - DATE '2000-01-01') + 2451545", v)
	case v.is(moment) && (unit == "year" || unit == "isoyear"): // There is no year 0.
		return c.sql(fmt.Sprintf("CASE WHEN %s($1) > 0 THEN %[1]s($1) ELSE %[1]s($1) - 1 END", unit), v)
	case v.is(moment) && unit == "decade":
		return c.sql("floor(year($1) / 10)::BIGINT", v)
	}
	return c.sql("date_part($1, $2)", quoted(unit), v)
}

// truncate makes an instant of a date, and begins a century with its year 1.
func (c *call) truncate() value {
	unit, constant := c.unit()
	v := c.args[1]
	if v.is(date) {
		v = c.to(instantKind, v)
	}
	if v.is(clock) {
		return c.refuse("date_trunc of a time", "truncate a timestamp")
	}
	truncated := c.with("date_trunc", c.args[0], v)
	const early = "a date_trunc to more than a year, before the year 1,"
	switch {
	case v.is(untyped | null):
	case !constant:
		mended := "^(c|mil(l?e|s|$)|dec)"
		if v.is(instant) {
			mended += "|^h"
		}
		return c.unless(c.sql("regexp_matches($1, $2, 'i')", c.args[0], quoted(mended)), "this unit of date_trunc, if it varies,", giveUnit, truncated)
	case v.is(interval):
	case unit == "hour" && v.is(instant): // DuckDB would make one hour of the two that begin alike when clocks go back.
		if v.kind() != instantKind { // A cast of nanoseconds could round up into the next hour.
			v = c.sql("date_trunc('second', timezone('UTC', $1)) AT TIME ZONE 'UTC'", v).as(instantKind)
		}
		return c.sql("coalesce($1 - to_microseconds(minute($1) * 60000000 + microsecond($1)), $1)", v).as(instantKind)
	case unit == "century" || unit == "millennium":
		shifted := c.sql("date_trunc($1, $2 - INTERVAL '1 year') + INTERVAL '1 year'", quoted(unit), v)
		return c.unless(c.sql("era($1) = 0", v), early, "use extract", shifted)
	case unit == "decade":
		return c.unless(c.sql("era($1) = 0", v), early, "use extract", truncated)
	}
	return truncated
}

// roundTime is a cast to timestamp(p). PostgreSQL rounds a half away from the year 2000.
func (r *rewriter) roundTime(to castTo, v value) value {
	k := timestampKind
	if to.name != roundedName {
		k = instantKind
	}
	if v = r.cast(syntax.Cast(nil, strings.Replace(k.duck, " WITH TIME ZONE", "TZ", 1)), v); to.size >= 6 {
		return v
	}
	const since = "(epoch_us($1) - 946684800000000)"
	return r.sql("CASE WHEN isfinite($1) THEN $1 + to_microseconds(round("+since+", $2) - "+since+") ELSE $1 END", v, whole(to.size-6)).as(k)
}
