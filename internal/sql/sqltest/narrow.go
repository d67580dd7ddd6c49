package sqltest

// This file makes statements that are narrow, or very nearly so, on a table with the extremes of each type that the scan reads.

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Readings returns a SELECT for the table "readings", with the time "ts" and the key "site".
func Readings(seed uint64, rows int) string {
	below, orNull := draws(seed)
	oneOf := func(kind string, values ...string) string {
		return orNull("([" + strings.Join(values, ", ") + "][1 + " + below(len(values)) + "])::" + kind)
	}
	return "SELECT " + strings.Join([]string{
		"i::INTEGER AS id", "(i // 700)::SMALLINT AS batch", below(5) + "::INTEGER AS site",
		orNull("("+below(256)+" - 128)::TINYINT") + " AS tiny",
		orNull(below(256)+"::UTINYINT") + " AS byte",
		orNull("(4294967295 - "+below(3)+" * 2147483647)::UINTEGER") + " AS word",
		oneOf("BIGINT", "-9223372036854775800", "9223372036854775807", "9007199254740993", "0", "-1", "3") + " AS big",
		oneOf("UBIGINT", "18446744073709551615", "9223372036854775808", "9223372036854775807", "3") + " AS huge",
		orNull("(("+below(900)+" - 300) / 4)::DECIMAL(9, 2)") + " AS price",
		orNull("(("+below(19)+" - 9) / 10)::DECIMAL(3, 3)") + " AS share",
		oneOf("DECIMAL(18, 0)", "999999999999999999", "-999999999999999999", "2") + " AS whole",
		orNull("("+below(64)+" - 8) / 8") + " AS level",
		oneOf("DOUBLE", "'nan'", "'inf'", "'0.1'", "'0.3'", "'1e-5'", "'1e16'", "'2.5'", "'5e-324'", "'123456.789'") + " AS odd",
		orNull(below(3)+" > 0") + " AS ok",
		oneOf("VARCHAR", "'/a'", "'/A'", "'/a_b'", "'/a%'", "'/é'", "'/日本'", "''", "'it''s'", "'/a/rather/long'", "'/a/rather/longer'", "'3'", "'/a' || chr(0)", "'/İ\u212a'", `' "x", [y] \ '`, "'NULL'") + " AS page",
		orNull("'u' || "+below(3000)) + " AS name",
		orNull("TIMESTAMP '2024-02-27' + to_minutes(i * 3) + to_microseconds([0, 0, -1, 1, 120000][1 + "+below(5)+"])") + " AS ts",
		orNull("TIMESTAMP '1969-11-01' + to_hours("+below(3000)+")") + " AS early",
		orNull("TIMESTAMPTZ '2024-02-28 00:00:00+00' + to_minutes(30 * "+below(900)+")") + " AS seen",
		orNull("DATE '2024-03-01' + ("+below(20)+" - 10)::INTEGER * [1, 1, 4000][1 + "+below(3)+"]") + " AS due",
		"NULL::INTEGER AS nothing", "(i / 10)::FLOAT AS single",
	}, ", ") + fmt.Sprintf(" FROM range(%d) r(i)", rows)
}

// Sites is a SELECT for a small table to join to [Readings]. It lacks some sites and pages, and has others twice.
const Sites = `SELECT i AS rank, [0, 1, 1, 2, NULL, 4, 7, 4, 4][i + 1]::BIGINT AS site, ['north', 'süd', 'north', NULL, 'east', '', 'east', '', ''][i + 1] AS region,
	['/a', '/A', '/a', '', NULL, '/é', '/b', '3', '3'][i + 1] AS path, TIMESTAMP '2024-01-01' + to_days(i::INTEGER) AS opened FROM range(9) r(i)`

// narrowGrammar leaves each {name} to be drawn again for each statement of a family.
var narrowGrammar = map[string][]string{
	"integer": {"id", "batch", "site", "r.site", "tiny", "byte", "word", "big", "huge", `"nothing"`},
	"exact":   {"<integer>", "<integer>", "price", "share", "whole"},
	"number":  {"<exact>", "<exact>", "<exact>", "level", "odd"},
	"time":    {"ts", "ts", "TS", "early", "seen", "due"},
	"column":  {"<exact>", "<exact>", "<time>", "ok", "page", "page", "name"},
	"key": {
		"<column>", "<column>", "<column>", "<column>", "<column>", "date_trunc('<unit>', <time>)", "date_trunc('<unit>', <time>)", "time_bucket(<width>, <time>)", "<time>::DATE",
		"<part>(<time>)", "extract(<part> FROM <time>)", "date_part('dow', <time>)", "dayofweek(<time>)", "<integer> // 7", "word // 1000 * 1000", "id - id % 500",
		"date_trunc('<unit>', seen)", "<part>(seen)", "seen::DATE", "level", "<derived>", "<derived>", "<derived>",
	},
	"derived": {
		"coalesce(page, 'none')", "coalesce(tiny, {few})", "lower(page)", "CASE WHEN <fixed> THEN 'yes' WHEN id < {whole} THEN 'low' END", "floor(id / 50.0) * 50", "price * tiny",
		"<exact> % 7", "<exact> / 3", "length(name)", "page IS NULL", "ts AT TIME ZONE 'Europe/Berlin'", "level * -1", "ts::TIMESTAMPTZ", "big + 1", "ts - INTERVAL '{few} days'",
	},
	"amount":  {"{whole}", "{whole}", "{whole}", "-{whole}", "{fraction}", "-{fraction}"},
	"unusual": {"'{whole}'", "{whole}::SMALLINT", "'{whole}'::BIGINT", "{fraction}::INTEGER", "1e2", "NULL", "{text}", "- -{whole}", "site"},
	"instant": {
		"'{moment}'", "'{moment}'", "TIMESTAMP '{moment}'", "TIMESTAMP '{moment}'", "DATE '{day}'", "TIMESTAMPTZ '{moment}'", "'{moment}'::TIMESTAMP::DATE",
		"TIMESTAMP '{moment}' - INTERVAL {few} HOUR", "DATE '{day}' + INTERVAL '{few} days'", "TIMESTAMPTZ '{moment}' + INTERVAL {few} WEEK",
		"date_trunc('<unit>', TIMESTAMP '{moment}')", "now() - INTERVAL {few} DAY", "current_date",
		"TIMESTAMPTZ '{moment}' - INTERVAL '{few} days'", "TIMESTAMPTZ '{moment}' + INTERVAL '{few} hours'", "TIMESTAMP '{moment}' - INTERVAL '{few} months'",
		"TIMESTAMPTZ '{moment}' + INTERVAL {few} MONTH", "date_trunc('<unit>', TIMESTAMPTZ '{moment}')", "date_trunc('<unit>', DATE '{day}')", "TIMESTAMPTZ '{moment}'::DATE", "to_timestamp(1709262000)",
	},
	"test": {
		"<number> <compare> <amount>", "<number> <compare> <amount>", "<amount> <compare> <number>", "<number> <not> IN (<amount>, <amount>, <amount>)", "<number> <compare> <unusual>",
		"<number> <not> BETWEEN <amount> AND <amount>", "site = {few}", "site IN ({few}, {few})", "ok", "ok <compare> false", "<column> IS <not> NULL",
		"<time> <compare> <instant>", "<time> <compare> <instant>", "<instant> <compare> ts", "<time> <not> BETWEEN '{moment}' AND '{moment}'", "<time> IN (<instant>, <instant>)",
		"page <compare> {text}", "page <not> IN ({text}, {text})", "page <not> LIKE {pattern}", "name <not> LIKE {pattern}", "name BETWEEN 'u{few}' AND 'u{whole}'", "",
		"page <not> ILIKE {pattern}", "name <not> ILIKE {pattern}", "name LIKE '%' || {pattern}", "lower(page) <not> LIKE {pattern}", "upper(page) <compare> {text}", "tiny % 5 <compare> <amount>",
		"<number> <compare> <number>", "price * 2 <compare> <amount>", "coalesce(ok, false)", "{few} = {few}", "true", "ts::DATE <compare> '{day}'", "page ~ '^/[a-z]'",
		"(<test> AND <test>)", "(<test> AND <test>)", "(<test> OR <test>)", "(<test> OR <test>)", "(<test> OR <test>)", "NOT (<test>)", "NOT (<test>)",
	},
	"fixed": {"ok", "site <> 2", "price > 50.25 OR page = '/a'", "batch = 1", "NOT (tiny < 0 AND ok)", "id < 0"},
	"steady": {
		"count(*)", "count(*)", "count(<column>)", "sum(<exact>)", "sum(<exact>)", "sum(level)", "avg(level)", "min(<number>)", "max(<number>)", "min(<time>)", "max(<time>)", "max(ok)",
		"count(DISTINCT <column>)", "count(DISTINCT <column>)", "count(DISTINCT <number>)", "min(page)", "max(name)", "count(1)", "bool_or(ok)",
		"quantile_disc(<number>, <share>)", "percentile_disc(<share>) WITHIN GROUP (ORDER BY <column>)", "median(tiny)",
		"sum(CASE WHEN <test> THEN 1 ELSE 0 END)", "sum(CASE WHEN <test> THEN <exact> ELSE 0 END)", "count(CASE WHEN <fixed> THEN 1 END)", "sum(CASE WHEN <fixed> THEN 1 END)",
		"max(CASE WHEN <fixed> THEN <column> END)", "count(DISTINCT CASE WHEN <fixed> THEN name END)", "sum(CASE WHEN <fixed> THEN 2 ELSE price END)", "max(<derived>)", "sum(price * tiny)",
		"count(*) FILTER (WHERE <test>)", "coalesce(sum(price), 0)", "max(id) - min(id)", "sum(tiny) / count(*)", "round(100.0 * count(ok) / count(*), 1)", "count(*) * {few}",
	},
	"call":   {"<steady>", "<steady>", "<steady>", "<steady>", "avg(<exact>)", "avg(<number>)", "sum(odd)", "<spread>"},
	"spread": {"quantile_cont(<number>, <share>)", "percentile_cont(<share>) WITHIN GROUP (ORDER BY <number>)", "median(<column>)", "stddev(<integer>)", "var_samp(tiny)", "stddev_pop(<integer>)", "var_pop(<integer>)", "sum(count(*)) OVER ()"},
	"share":  {"0.0", "0.07", "0.25", "0.5", "0.95", "0.999", "1.0"},
	"source": {
		"readings r", "readings r", "readings r", "readings r", "main.Readings AS r", "main.Readings AS r",
		"readings r JOIN sites USING (site)", "readings r LEFT JOIN sites s USING (site)", "readings r JOIN sites s ON s.path = r.page", "readings r LEFT JOIN sites s ON r.id = s.rank",
	},
	"aggregate": {"<call>", "<call>", "<call>", "<call> FILTER (WHERE <fixed>)"},
	"compare":   {"=", "<", "<=", ">", ">=", ">=", "<>"}, "not": {" ", " ", "NOT"}, "direction": {" ", "ASC", "DESC", "DESC", "NULLS FIRST", "DESC NULLS FIRST", "DESC NULLS LAST"},
	"unit":  {"second", "minute", "hour", "day", "day", "DAY", "week", "month", "quarter", "year"},
	"part":  {"minute", "hour", "isodow", "day", "month", "year"},
	"width": {"INTERVAL 5 MINUTE", "INTERVAL '7 hours'", "INTERVAL 2 DAY", "INTERVAL '1 week'", "INTERVAL 48 HOUR", "INTERVAL 1 MONTH"},

	"few":      {"0", "1", "2", "3", "10"},
	"whole":    {"<few>", "<few>", "<few>", "127", "128", "255", "256", "1024", "40000", "4294967295", "9007199254740993", "9223372036854775807", "18446744073709551615"},
	"fraction": {"0.0", "0.1", "0.3", "0.5", "2.5", "3.0", "50.25", "50.251", "0.3001", "0.00001", "123456.789", "0.30000000000000001"},
	"text":     {"'/a'", "'/A'", "'/a_b'", "'/é'", "''", "'it''s'", "'/b'", "'/a/rather/long'", "'3'", "' WHERE --'"},
	"pattern":  {"'/a%'", "'%'", "'%a%r'", "'/a'", "'/a_b'", "'%本'", "''", "'u1%'", "'%7'", "'u%1%1'", "'/A%'", "'%_'", "'U_1_'", "'%ik'", "'/_'", "'%1_%_3'", "'/É'", "'%/_本'"},
	"day":      {"2024-02-27", "2024-02-29", "2024-03-01", "2024-03-02", "2024-03-04", "2024-03-10", "2024-03-11", "2024-03-31", "1969-12-31", "1970-01-01"},
	"moment":   {"<day>", "<day>", "<day> <clock>", "<day> <clock>", "<day>T<clock>", "<day> <clock><offset>", "<rare>"},
	"rare":     {"2023-02-29", "2024-03-01 24:00:00", "infinity", "2024-03-01 02:59:59.9999995", "2024-3-1", "2024-03-01 03:00:60", "9999-12-31 23:59:59"},
	"clock":    {"00:00:00", "03:00:00", "02:59:59.999999", "03:00:00.000001", "12:30:00.12", "02:30:00"},
	"offset":   {"Z", "+00", "+00:00", "-05", "+05:30"},
}

// NarrowFamily returns some queries of [Readings] that differ only in their literals. Some are not valid SQL.
func NarrowFamily(random *rand.Rand, count int) (family []Query) {
	g := &generator{Rand: random, grammar: narrowGrammar}
	sql, ordered := g.narrowGroups()
	if g.oneIn(8) {
		sql, ordered = g.firstRows(), true
	}
	zone := g.pick("", "", "", "UTC", "Asia/Kolkata", "America/New_York", "America/New_York", "America/Havana", "Australia/Lord_Howe")
	for range count {
		family = append(family, Query{SQL: g.pick(strings.NewReplacer("{", "<", "}", ">").Replace(sql)), Zone: zone, Ordered: ordered})
	}
	return family
}

// firstRows sorts by all that it selects, so that there is one right answer.
func (g *generator) firstRows() string {
	return g.pick("SELECT <column> AS a, <key> AS b FROM readings r WHERE <test> ORDER BY 1 <direction>, b <direction>",
		"SELECT <column> FROM readings r ORDER BY <number> <direction>, 1",
		"SELECT ts, name, level FROM readings r WHERE ts BETWEEN '2024-02-28' AND '{day}' AND <test> ORDER BY ts <direction>, id",
		"SELECT DISTINCT <key> AS a, site FROM readings r WHERE <test> ORDER BY a <direction>, 2") + g.pick(" LIMIT {few}", " LIMIT 1{few} OFFSET {few}", " LIMIT 1{few}00")
}

func (g *generator) narrowGroups() (sql string, ordered bool) {
	var items, groups, order []string
	source, keys, tests := g.pick("<source>"), []string{"<key>"}, []string{"", " WHERE <test>", " WHERE <test>", " WHERE <test>", " WHERE <test> AND <test>"}
	if strings.Contains(source, "JOIN") {
		keys, tests = append(keys, "region", "region", "coalesce(region, 'none')", "day(opened)"), append(tests, " WHERE region <compare> 'north' AND <test>", " WHERE region IS NULL")
	}
	for i := range g.IntN(3) {
		key, name := g.pick(keys...), g.pick(fmt.Sprint("k", i), fmt.Sprint("k", i), fmt.Sprint("K", i), []string{"ts", "page"}[i])
		items = append(items, key+" AS "+name)
		groups = append(groups, g.pick(key, fmt.Sprint("k", i), fmt.Sprint(i+1), fmt.Sprint(i+1)))
		order = append(order, g.pick(name, fmt.Sprint(i+1))+g.pick(" <direction>"))
	}
	for range g.IntN(3) {
		items = append(items, g.pick("<aggregate>"))
	}
	total := g.pick("n", "n", "n", "price", "r") // An alias may hide a column, or the table's name.
	sql = "SELECT " + strings.Join(append(items, g.pick("<steady> AS ")+total), ", ") + " FROM " + source + g.pick(tests...)
	if len(groups) > 0 {
		sql += " GROUP BY " + g.pick(strings.Join(groups, ", "), strings.Join(groups, ", "), "ALL")
	}
	if g.oneIn(5) {
		sql += g.pick(" HAVING <steady> <compare> <amount>", " HAVING count(*) > {few} AND "+total+" <compare> <amount>")
	}
	if ordered = g.oneIn(2); ordered {
		if len(order) == 0 || g.oneIn(2) {
			order = append([]string{g.pick("<steady>", total) + g.pick(" <direction>")}, order...)
		}
		sql += " ORDER BY " + strings.Join(order, ", ") + g.pick("", " LIMIT {few}", " LIMIT 1{few}", " LIMIT {whole} OFFSET {few}", " OFFSET {few}")
	}
	if g.oneIn(12) {
		return g.pick("SELECT count(*), max("+total+") FROM ("+sql+") q", "WITH q AS ("+sql+") SELECT "+total+", count(*) FROM q WHERE "+total+" IS NOT NULL GROUP BY 1"), false
	}
	return sql, ordered
}
