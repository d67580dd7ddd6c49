package sql

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// inText prints a result's rows as they were sent, or its error's code.
func inText(result *pgconn.Result) string {
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return failure.Code
	} else if result.Err != nil {
		return result.Err.Error()
	}
	return strings.TrimSuffix(strings.TrimPrefix(fmt.Sprintf("%s", result.Rows), "[["), "]]")
}

// sent is a statement with values in text. A | parts them, and ∅ is NULL.
type sent struct {
	sql, values string
	oid         uint32
	want        string
}

func send(t *testing.T, url string, cases []sent) {
	t.Helper()
	conn := connect(t, url).PgConn()
	for _, c := range cases {
		var values [][]byte
		var oids []uint32
		for value := range strings.FieldsFuncSeq(c.values, func(r rune) bool { return r == '|' }) {
			if values, oids = append(values, []byte(value)), append(oids, c.oid); value == "∅" {
				values[len(values)-1] = nil
			}
		}
		for run, sql := range everyWay(c.sql) {
			if result := conn.ExecParams(t.Context(), sql, values, oids, nil, nil).Read(); inText(result) != c.want {
				t.Errorf("run %d of %s, with %.80s: got %s %v, want %s", run+1, c.sql, c.values, inText(result), result.Err, c.want)
				break
			}
		}
	}
}

const countWhere = "SELECT count(*) FROM events WHERE "

func timesAreReadAsPostgreSQLReadsThem(t *testing.T, url string) {
	const date, local, zoned, interval = pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.IntervalOID
	send(t, url, []sent{
		{"SELECT $1", "2024-07-04 10:00:00 PM", local, "2024-07-04 22:00:00"},
		{"SELECT $1, $2", "12:30 am|12:30PM", pgtype.TimeOID, "00:30:00 12:30:00"},
		{"SELECT $1", "2024-07-04 13:00:00 PM", local, "22P02"},
		{"SELECT $1", "03/04/24", date, "22P02"},
		{"SELECT $1", "2024-07-04 10:00:00 BST", zoned, "22P02"},
		{"SELECT $1", "2024-07-04 10:00:00 UTC+2", zoned, "22P02"},
		{"SELECT $1", "01:00:00 3 days", interval, "22P02"},
		{"SELECT $1", "3 days 01:00:00 ago", interval, "22P02"},
		{"SELECT $1", "0 years 0 mons 1 days 0 hours 0 mins 0.5 secs", interval, "1 day 00:00:00.5"},
		{"SELECT $1", "2024-07-04T10:00:00.5Z", zoned, "2024-07-04 10:00:00.5+00"},
		{"SELECT $1", "2024-07-04 10:00 Europe/Berlin", zoned, "2024-07-04 08:00:00+00"},
		{"SELECT $1, $2", "2024-01-04 10:00:00 CET|2024-07-04 10:00:00 PST", zoned, "2024-01-04 09:00:00+00 2024-07-04 18:00:00+00"},
		{"SELECT $1, $2", "2024-07-04 10:00:00 Japan|2024-07-04 10:00:00 gb", zoned, "2024-07-04 01:00:00+00 2024-07-04 09:00:00+00"},
		{"SELECT $1, $2", "2024-01-04 10:00:00 EST5EDT|2024-07-04 10:00:00 EST5EDT", zoned, "2024-01-04 15:00:00+00 2024-07-04 14:00:00+00"},
		{"SELECT $1, $2", "2024-07-04 10:00:00 EAT|2024-07-04 10:00:00 GMT+0", zoned, "2024-07-04 07:00:00+00 2024-07-04 10:00:00+00"},
		{"SELECT $1", "2024-07-04 10:00:00 GMT+02", zoned, "22P02"},
		{"SELECT $1", "2024-07-04 10:00:00 Japan", local, "2024-07-04 10:00:00"},
		{"SELECT $1", "2024-07-04 10:00:00 EST", local, "2024-07-04 10:00:00"},
		{"SELECT $1", "2024-07-04 +01", zoned, "2024-07-03 23:00:00+00"},
		{"SELECT $1", "0044-03-15 BC +01", date, "0044-03-15 BC"},
		{"SELECT $1", "10:00:00+01", pgtype.TimeOID, "10:00:00"},
		{"SELECT $1", "-infinity", local, "-infinity"},
		{"SELECT $1", "2024-07-04 10:00:00 PM", 0, "2024-07-04 10:00:00 PM"},
		{countWhere + "$1 IS NULL OR ts < $1", "2024-03-01 05:00:00 PM", 0, "20"},
		{countWhere + "ts = (SELECT $1)", "2024-03-01 05:00:00 PM", 0, "0"},
		{countWhere + "$1 IS NULL OR ts < $1", "2024-03-02 +01", 0, "20"},
		{countWhere + "ts::TIMESTAMP_NS < $1", "2024-03-02 +01", 0, "20"},
		{countWhere + "ts::TIMESTAMP_NS < $1", "2024-03-01 00:00:00.000000001", 0, "2"},
		{countWhere + "ts::TIMESTAMP_NS = ANY($1)", "{2024-03-02}", 0, "2"},
		{countWhere + "(ts, tenant) = ($1, $2)", "2024-03-02|acme", 0, "1"},
		{countWhere + "(ts::DATE, price) IN (($1, $2), ($3, $4))", "2024-03-02|1.25|2024-03-03|2.25", 0, "4"},
		{"SET timezone = 'BST'", "", 0, "42000"},
		{"SET timezone = 'CET'", "", 0, "[]"},
	})
}

func arraysAreReadAsPostgreSQLReadsThem(t *testing.T, url string) {
	const texts = pgtype.TextArrayOID
	send(t, url, []sent{
		{"SELECT $1", ` { a b , " c",null,"null",n\ull,d\,e,f\ ,""} `, texts, `{"a b"," c",NULL,"null","null","d,e","f ",""}`},
		{"SELECT $1", "[1:2]={a,b}", texts, `{"a","b"}`},
		{"SELECT $1", "{ }", texts, "{}"},
		{"SELECT $1", "{NULL}", texts, "{NULL}"},
		{"SELECT $1", "{a,}", texts, "22P02"},
		{"SELECT $1", "{a}b", texts, "22P02"},
		{"SELECT $1", "{{a}}", texts, "22P02"},
		{countWhere + "tenant IN $1", "{acme,zetas}", 0, "30"},
		{countWhere + "tenant NOT IN $1", "{acme,zetas}", 0, "30"},
		{countWhere + "tenant IN $1", "{}", 0, "0"},
		{countWhere + "tenant IN $1", "{{acme}}", 0, "22P02"},
		{countWhere + "hour(ts) IN $1", "{1,2.4}", 0, "6"},
		{countWhere + "$1::text[] IS NULL OR tenant = ANY($1)", "{acme}", 0, "30"},
		{countWhere + "$1::text[] IS NULL OR tenant = ANY($1)", "∅", 0, "60"},
		{countWhere + "($1 IS NULL OR tenant = ANY($1)) AND ($2 IS NULL OR hour(ts) = ANY($2))", "{acme}|{1,2}", 0, "6"},
		{"WITH p AS (SELECT $1 AS v) SELECT count(*) FROM events, p WHERE tenant IN v", "{acmes}", 0, "22P02"},
		{countWhere + "contains($1, tenant)", "{acmes}", 0, "22P02"},
		{countWhere + "contains(/* all */ -- of them\n$1, tenant)", "{acmes}", 0, "22P02"},
		{countWhere + "contains(-- all\r$1, tenant)", "{acmes}", 0, "22P02"},
		{countWhere + "($1). /* all */ \"contains\"(tenant)", "{acmes}", 0, "22P02"},
		{countWhere + "contains($1::TEXT, tenant)", "{acmes}", 0, "30"},
		{countWhere + "contains(tenant, $2) AND tenant IN $1", "{acme,zetas}|a", 0, "30"},
		{countWhere + "'{' || tenant || '}' = (SELECT $1)", "{acme}", 0, "30"},
		{"SELECT max(v) FROM (SELECT $1 AS v UNION ALL SELECT 'a')", "{}", 0, "{}"},
		{"SELECT len($1)", "{a,b}", 0, "22P02"},
		{"SELECT len($1::TEXT[])", "{a,b}", 0, "2"},
		{"SELECT len($1)", `{"a":1}`, 0, "7"},
		{"SELECT $1, $1 IS NULL", "{a}", 0, "{a} f"},
		{"SELECT '%' || $1", "{a}", 0, "%{a}"},
	})
}

func fractionsKeepTheirDigits(t *testing.T, url string) {
	const numeric, numerics, third = pgtype.NumericOID, pgtype.NumericArrayOID, "0.3333333333333333333333333333"
	send(t, url, []sent{
		{"WITH p AS (SELECT $1 AS v) SELECT count(*) FROM events, p WHERE hour(ts) = v", "1.4", 0, "0"},
		{"SELECT count(*) FROM events JOIN (VALUES ($1), ($2)) v(x) ON price = x", "1.254|7.25", 0, "6"},
		{"SELECT count(*) FROM events JOIN (VALUES ($1), ($2)) v(x) ON price = x", "1.2|7.25", 0, "6"},
		{countWhere + "hour(ts) = coalesce($1, $2)", "1.4|∅", 0, "0"},
		{countWhere + "hour(ts) = nullif($1, '0')", "1.4", 0, "0"},
		{countWhere + "note IN (?" + strings.Repeat(", ?", 300) + ")", strings.Repeat("1.5|", 300) + "1", 0, "3"},
		{countWhere + "price = (SELECT $1)", "9.254", 0, "0"},
		{countWhere + "note || '.50' = (SELECT $1) AND hour(ts) = (SELECT '1')", "1.50", 0, "3"},
		{countWhere + "note || '.50' = (SELECT $1)", "1.5", 0, "0"},

		{"SELECT coalesce($1, " + third + ")", "∅", numeric, third},
		{"SELECT coalesce($1::numeric, " + third + ")", "∅", 0, third},
		{"SELECT coalesce($1::numeric, '1.5'), coalesce(-$1::numeric, '12.5')", "∅", 0, "1.500 12.500"},
		{"SELECT coalesce($1, '12.5') + 1", "∅", numeric, "13.500"},
		{"SELECT coalesce(v, 3) < '3.4' FROM (SELECT $1 AS v)", "∅", numeric, "t"},
		{"SELECT coalesce($1, 2147483647) + 1", "∅", numeric, "2147483648.000"},
		{"SELECT CASE WHEN false THEN NULL::numeric ELSE '12.5' END, coalesce(v, '1.5') FROM (SELECT NULL::numeric AS v)", "", 0, "12.500 1.500"},
		{"SELECT ($1)[1]", "{" + third + ",NULL}", numerics, third},
		{"SELECT list_append($1, " + third + ")[1]", "{}", numerics, third},

		{"SELECT $1::numeric", "1.2504", 0, "1.2504"},
		{"SELECT $1::numeric", "1.2504", pgtype.Float8OID, "1.2504"},
		{"SELECT '1.2504'::numeric, '-1e-20'::numeric", "", 0, "1.2504 -0.00000000000000000001"},
		{countWhere + "price = ANY($1::numeric[])", "{1.2504,2.25}", 0, "6"},

		{"SELECT greatest(sum(price)::DECIMAL(38, 3), $1) FROM events", "700.125", numeric, "700.125"},
		{"SELECT sum(price) > $1, sum(price) IN ($1, 3), sum(price) BETWEEN $1 AND 300 FROM events", "284.999", numeric, "t f t"},

		// Only DuckDB's dialect would round these.
		{"SELECT count(*) FROM events JOIN (SELECT $1 UNION ALL SELECT $2) v(x) ON price = x", "1.254|7.25", 0, "6"},
		{"SELECT count(*) FROM events JOIN (SELECT $1 UNION ALL SELECT $2) v(x) ON hour(ts) = x", "1.4|7", 0, "6"},
		{"SELECT count(*) FROM events JOIN (VALUES ($1), ($2)) v(x) ON hour(ts) = x", "7|1.4", 0, "6"},
		{"SELECT greatest(sum(price), $1) FROM events", "700.125", numeric, "700.125"},
		{"SELECT greatest(sum(price), (SELECT $1)) FROM events", "700.125", numeric, "700.125"},
		{"SELECT greatest(sum(price), $1) FROM events", "700.120", numeric, "700.120"},
		{"SELECT greatest(sum(price), 0.001) FROM events WHERE price > $1", "9.249", numeric, "55.500"},
	})
	send(t, inDuckDBs(url), []sent{
		{"SELECT count(*) FROM events JOIN (SELECT $1 UNION ALL SELECT $2) v(x) ON price = x", "1.254|7.25", 0, "22P02"},
		{"SELECT count(*) FROM events JOIN (SELECT $1 UNION ALL SELECT $2) v(x) ON hour(ts) = x", "1.4|7", 0, "22P02"},
		{"SELECT count(*) FROM events JOIN (VALUES ($1), ($2)) v(x) ON hour(ts) = x", "7|1.4", 0, "22P02"},
		{"SELECT greatest(sum(price), $1) FROM events", "700.125", numeric, "42000"},
		{"SELECT greatest(sum(price), (SELECT $1)) FROM events", "700.125", numeric, "42000"},
		{"SELECT greatest(sum(price), $1) FROM events", "700.120", numeric, "700.12"},
		{"SELECT greatest(sum(price), 0.001) FROM events WHERE price > $1", "9.249", numeric, "55.50"},
	})
}

// The counts are PostgreSQL's, where it takes the statement.
func eachComparisonGivesItsOwnType(t *testing.T, url string) {
	send(t, inDuckDBs(url), []sent{
		{countWhere + "price >= $1 AND get_bit('011'::BIT, 2) = 1 AND bit_count(B'101') = 2 AND id < 1" + strings.Repeat("0", 40), "9.25", 0, "6"},
	})
	send(t, url, []sent{
		{countWhere + "(price - 0.25, hour(ts)) = ($1, $2)", "5|5", 0, "6"},
		{countWhere + "(price - 0.25, hour(ts)) = ($1, $2)", "5|5", pgtype.VarcharOID, "6"},
		{countWhere + "(hour(ts)::DOUBLE, true) IN (($1, $2), ($3, $2))", "5|t|6", 0, "12"},
		{countWhere + "(price - 0.25, 1) IN ((?, 1)" + strings.Repeat(", (?, 1)", 300) + ")", strings.Repeat("77|", 300) + "5", 0, "6"},
		{countWhere + "(hour(ts), 1) IN ((?, 1)" + strings.Repeat(", (?, 1)", 300) + ")", strings.Repeat("77|", 300) + "5", pgtype.VarcharOID, "6"},
		{countWhere + "(note, price - 0.25) = ($1, $2)", "5|5", pgtype.VarcharOID, "3"},
		{countWhere + "(hour(ts)::DOUBLE, 1) = ($1, 1)", "5", pgtype.VarcharOID, "6"},
		{countWhere + "(ts, id) > ($1, $2)", "2024-03-03T08:00:00|1", 0, "4"},
		{countWhere + "(ts::TIMESTAMPTZ, 1) IN (($1, 1), ($2, 2))", "2024-03-02 02:00:00+02|2024-03-02 00:00:00+00", 0, "2"},
		{countWhere + "ts BETWEEN $1 AND now()", "2024-03-03T08:00:00+09:00", 0, "4"},
		{countWhere + "$1 IS NULL OR ts BETWEEN $1 AND now()", "2024-03-03T08:00:00+09:00", 0, "4"},
		{countWhere + "$1::date IS NULL OR ts >= $1", "2024-03-03T08:00:00+09:00", 0, "20"},
		{countWhere + "ts >= $1 OR $1::date IS NULL", "2024-03-03T08:00:00+09:00", 0, "4"},
		{countWhere + "ts::TIMESTAMPTZ >= $1 AND $1::date = '2024-03-02'", "2024-03-03T08:00:00+09:00", 0, "20"},
		{countWhere + "ts::TIMESTAMPTZ BETWEEN $1 AND $2 AND hour($1::timestamp) = 23 AND $2::date = '2024-03-08'", "2024-03-03T08:00:00+09:00|2024-03-09T08:00:00+09:00", 0, "20"},
		{countWhere + "$1::date = '2024-03-03' AND ts::TIMESTAMPTZ >= $1", "2024-03-03T08:00:00+09:00", 0, "20"},
		{"SELECT $1::timestamptz, $1::date", "2024-03-03T08:00:00+09:00", 0, "2024-03-02 23:00:00+00 2024-03-02"},
		{"SELECT $1::timestamptz, $1::time", "2024-03-02T23:00:00Z", 0, "2024-03-02 23:00:00+00 23:00:00"},
		{countWhere + "($1)::date IS NULL OR ts >= $1", "2024-03-03T08:00:00+09:00", 0, "20"},
		{"SELECT $1::date, count(*) FROM (FROM events WHERE ts >= $1)", "2024-03-03T08:00:00+09:00", 0, "2024-03-03 4"},
		{countWhere + "TRY_CAST($1 AS date) IS NULL AND tenant = $1", "acme", 0, "30"},
		{countWhere + "date_trunc($2, ts) BETWEEN $1 AND now()", "2024-03-03T08:00:00+09:00|hour", 0, "4"},
		{countWhere + "$1 BETWEEN ts AND now()", "2024-03-03T08:00:00+09:00", 0, "58"},
		{countWhere + "hour(ts) BETWEEN $1 AND 4.5", "2.4", 0, "12"},
		{countWhere + "price = ANY(ARRAY[$1]::numeric[])", "1.2501", 0, "0"},
		{countWhere + "price = ANY(ARRAY[$1, hour(ts)]::numeric[])", "1.2501", pgtype.NumericOID, "0"},
		{countWhere + "price >= $1 AND price::DOUBLE - $2 < 0 AND isnan('NaN'::FLOAT) AND note <> '\"value\":NaN'", "9.25|Infinity", 0, "6"},
	})
}

// JDBC's setString sends these.
func textKeepsItsValue(t *testing.T, url string) {
	const varchar, nanos = pgtype.VarcharOID, "2024-03-02T02:59:59.999999900Z"
	send(t, url, []sent{
		{countWhere + "ts >= $1::timestamp", "2024-03-03 03:00:00 PM", varchar, "0"},
		{countWhere + "ts >= CAST($1 AS date)", "03/03/24", varchar, "42000"},
		{countWhere + "ts >= nullif($1::text, '')::timestamp", "2024-03-03 03:00:00 PM", varchar, "0"},
		{countWhere + "ts = nullif($1, '')::timestamp", nanos, varchar, "2"},
		{countWhere + "ts >= strptime($1, '%m/%d/%y')::date", "03/03/24", varchar, "20"},
		{"SELECT $1::date, $1, count(*) FROM events WHERE ts >= $1", "2024-03-03T08:00:00+09:00", varchar, "2024-03-03 2024-03-03T08:00:00+09:00 4"},
		{countWhere + "(hour(ts) = 5, repeat('a', 32)::UUID) = ($1, $2)", "t|" + strings.Repeat("A", 32), varchar, "6"},
		{"SELECT TRY_CAST($1 AS uuid) IS NULL, $2, count(*) FROM events WHERE ts >= $3", "x|1|2024-03-03", varchar, "t 1 20"},
		{"SELECT $1::text, count(*) FROM events WHERE ts >= $1", "2024-03-03T08:00:00+09:00", 0, "2024-03-03T08:00:00+09:00 4"},
		{"SELECT $1::timestamptz, count(*) FROM events WHERE ts >= $1", "2024-03-03T08:00:00.000+0900", varchar, "2024-03-02 23:00:00+00 4"},
		{countWhere + "ts::DATE >= $1 AND ts >= $1::timestamp", "2024-03-03 08:00:00 UTC", varchar, "4"},
		{countWhere + "ts::DATE >= $1 AND ts >= $1::timestamp", "2024-03-03 08:00:00.0000001", varchar, "4"},
		{countWhere + "ts::DATE >= $1 AND ts = $1::timestamp", nanos, varchar, "2"},
		{"SELECT $1::timestamptz", "2024-07-04 10:00:00 PST", varchar, "2024-07-04 18:00:00+00"},
		{"SELECT $1, $1::timestamp", nanos, varchar, nanos + " 2024-03-02 03:00:00"},
		{"SELECT $1, $1::interval", "01:00:00.0000009", varchar, "01:00:00.0000009 01:00:00.000001"},
		{countWhere + "('0' || note, hour(ts)) = ($1, $2)", "05|5", varchar, "3"},
		{countWhere + "ts::DATE IN (?" + strings.Repeat(", ?", 300) + ")", strings.Repeat("2024-03-02|", 301), varchar, "20"},
		{countWhere + "note IN (?" + strings.Repeat(", ?", 300) + ")", strings.Repeat(nanos+"|", 300) + "1", varchar, "3"},
		{countWhere + "ts IN (?::timestamp" + strings.Repeat(", ?::timestamp", 300) + ")", strings.Repeat(nanos+"|", 301), varchar, "2"},
		{countWhere + "(hour(ts), price - 0.25) IN ((?, ?)" + strings.Repeat(", (?, ?)", 150) + ")", strings.Repeat("5|5|", 151), varchar, "6"},
		{"SELECT hour(coalesce($1, '2024-01-01')::timestamp)", "2024-03-02 03:00:00 PM", varchar, "15"},
		{"SELECT hour(coalesce($1, '2024-01-01')::timestamp)", "2024-03-02 03:12:00 AM", varchar, "3"},
		{"SELECT hour(trim($1)::timestamp)", "2024-03-02 12:30:00 AM", varchar, "0"},
		{"SELECT hour(('2024-03-02 ' || $1)::timestamp)", "03:00:00 PM", varchar, "15"},
		{"SELECT hour((CASE WHEN true THEN $1 END)::timestamp)", "2024-03-02 03:00:00 PM", varchar, "15"},
		{"SELECT hour(strptime(trim($1), '%Y-%m-%d %I:%M:%S %p')::timestamp)", "2024-03-02 03:00:00 PM", varchar, "15"},
		{countWhere + "$1::text IS NULL OR ts >= $1", "2024-03-03T03:00Z", 0, "14"},
		{countWhere + "$1::text IS NULL OR ts >= $1", "2024-03-03T03:00Z", varchar, "14"},
		{"SELECT count(TRY_CAST($1 AS date))", "555-123-4567", varchar, "0"},
		{"SELECT count(TRY_CAST($1 AS date))", "555-123-4567", 0, "22P02"}, // With no type, it is a date.
		{"SELECT count(TRY_CAST($1 AS timestamp))", "123-11-1234", varchar, "0"},
		{"SELECT count(TRY_CAST($1 AS timestamp))", "host1:8080", varchar, "0"},
		{"SELECT count(TRY_CAST($1 AS time))", "1-800-555-1234", varchar, "0"},
		{"SELECT count(TRY_CAST($1 AS interval))", "555 123 4567", varchar, "0"},
		{"SELECT hour(coalesce($1, '2024-01-01')::timestamp)", "2024-03-02 03:00:00 PM", 0, "15"},
	})
}

func eachUseOfATimeReadsItByItself(t *testing.T, url string) {
	const join = "SELECT count(*) FROM events e SEMI JOIN (%s) p(v) ON ts = v"
	const utc, pm, midnight = "2024-03-02 03:00:00 UTC", "2024-03-02 03:00:00 PM", "2024-03-02 12:00:00 AM"
	for _, oid := range []uint32{0, pgtype.VarcharOID} {
		send(t, url, []sent{
			{"SELECT DISTINCT $1::text FROM events WHERE ts = $1", utc, oid, utc},
			{"SELECT $1::text, count(*) FROM events WHERE ts >= $1", pm, oid, pm + " 20"},
			{"SELECT $1 || '!', count(*) FROM events WHERE ts >= $1", pm, oid, pm + "! 20"},
			{"SELECT $1::text, count(*) FROM events WHERE ts = (SELECT $1)", midnight, oid, midnight + " 2"},
			{"SELECT v::text FROM events, (SELECT $1 AS v) WHERE ts = v", midnight, oid, "22P02"},
			{"SELECT e.ts >= $1, count(*) FROM events e WHERE $1 <> '' GROUP BY ts >= $1 ORDER BY 1", pm, oid, "f 40] [t 20"},
			{countWhere + "$1 = '' OR ts >= $1", utc, oid, "34"},
			{countWhere + "$1 = '' OR (ts, 1) = ($1, 1)", "2024-03-02T03:00:00.000Z", oid, "2"},
			{countWhere + "$1 IS NULL OR ts = $1", "2024-03-02 02:59:59.9999999", oid, "2"},
			{countWhere + "TRY_CAST($1::text AS timestamp) IS NULL", "02:59:59.9999999", oid, "60"},
			{countWhere + "length($1) = 22 AND ts >= $1", pm, oid, "20"},
			{countWhere + "$1 = '' OR ts BETWEEN $1 AND now()", "2024-03-03T08:00:00+09:00", oid, "4"},
			{fmt.Sprintf(join, "SELECT $1 UNION ALL SELECT $1"), midnight, oid, "2"},
			{fmt.Sprintf(join, "VALUES (?)"+strings.Repeat(", (?)", 300)), strings.Repeat("2024-03-02 00:00:00+00|", 301), oid, "2"},
			{fmt.Sprintf(join, "VALUES (?)"+strings.Repeat(", (?)", 300)), strings.Repeat(utc+"|", 300) + midnight, oid, "4"},

			{"SELECT hour(replace($1, '/', '-')::timestamp)", "2024/03/02 03:00:00 PM", oid, "15"},
			{"SELECT hour(($1 || ' ' || $2)::timestamp)", "2024-03-02 03:00:00|PM", oid, "15"},
			{"SELECT year(trim($1)::date)", "11/04/24", oid, "42000"},
			{"SELECT year(('20' || $1)::date)", "11/04/24", oid, "2011"},
			{"SELECT year(CASE WHEN $1 LIKE '%/%' THEN strptime($1, '%m/%d/%y') ELSE $1::text::date END)", "11/04/24", oid, "2024"},
			{"SELECT $1::text::date", pm, oid, "2024-03-02"},
			{"SELECT hour(v::timestamp), v FROM (SELECT $1 AS v)", pm, oid, "42000"},
			{"SELECT hour((string_split($1, ',')::timestamp[])[1])", pm, oid, "42000"},
			{countWhere + "ts = (CASE WHEN id > 0 THEN $1 ELSE note END)::timestamp", midnight, oid, "42000"},
			{countWhere + "ts = (CASE WHEN id > 0 THEN $1 ELSE note END)::timestamp", utc, oid, "2"},
			{countWhere + "ts >= (ts::date || ' ' || $1)::timestamp", "03:00:00 PM", oid, "42000"},
			{countWhere + "ts >= (ts::date || ' ' || $1)::timestamp", "03:00:00 AM", oid, "42000"},
			{countWhere + "ts >= (ts::date || ' ' || $1)::timestamp", "03:00:00", oid, "42"},
			{countWhere + "TRY_CAST($1::text AS timestamp) IS NULL", "host1:8080", oid, "60"},
		})
	}
}

func bytesAndPatternsMeanWhatDriversMean(t *testing.T, url string) {
	const acme = `\x61636d65`
	send(t, url, []sent{
		{countWhere + "encode(tenant) = '" + acme + "'::bytea", "", 0, "30"},
		{countWhere + `encode(tenant) = '\x61cme'`, "", 0, "30"},
		{countWhere + "tenant = '" + acme + "'", "", 0, "0"},
		{countWhere + "$1 IS NULL OR encode(tenant) = $1", acme, 0, "30"},
		{countWhere + "encode(tenant) = (SELECT $1)", acme, 0, "30"},
		{countWhere + "encode(tenant) = ANY($1)", `{\` + acme + "}", 0, "30"},
		{`SELECT relname FROM pg_catalog.pg_class WHERE relname || '_' LIKE 'events\_'`, "", 0, "events"},
		{countWhere + "encode(tenant) = '" + acme + "'", "", 0, "30"},
	})
	send(t, inDuckDBs(url), []sent{{countWhere + "encode(tenant) = '" + acme + "'", "", 0, "22P02"}})
}

func resultsAreInFormsThatClientsRead(t *testing.T, url string) {
	send(t, url, []sent{
		{"SELECT 'a' || chr(0) || 'b'", "", 0, "22023"},
		{"SELECT ['a' || chr(0) || 'b']", "", 0, "22023"},
		{"SELECT 0.1::REAL, [0.1, 1234567, 1e-30, 'NaN', NULL]::REAL[]", "", 0, `0.1 {0.1,1.234567e+06,1e-30,"NaN",NULL}`},
	})
	send(t, inDuckDBs(url), []sent{
		{"SELECT {'score': 0/0, 'name': 'NaN'}, [[1/0]], [0/0]", "", 0, `{"score":"NaN","name":"NaN"} [["Infinity"]] {"NaN"}`},
	})
	conn, binary := connect(t, url), pgx.QueryResultFormats{pgx.BinaryFormatCode}
	expect(t, conn, "[[a\x00b]]", "SELECT 'a' || chr(0) || 'b'", binary)
	var fees []float64
	if err := conn.QueryRow(t.Context(), "SELECT [0.0000001::DECIMAL(12,8)]", binary).Scan(&fees); fmt.Sprint(fees) != "[1e-07]" {
		t.Error(fees, err)
	}
}

// anUntypedValueMeansWhatItsLiteralDoes puts each value that DuckDB could misread in each kind of place.
func anUntypedValueMeansWhatItsLiteralDoes(t *testing.T, url string) {
	conn, answered := connect(t, url).PgConn(), 0
	count := func(where string, values ...[]byte) *pgconn.Result {
		return conn.ExecParams(t.Context(), countWhere+where, values, nil, nil, nil).Read()
	}
	for _, place := range []string{
		"@ = $1", "@ <> $1", "@ < $1 OR $1 IS NULL", "@ IN ($1, NULL)", "@ = (SELECT $1)", "@ IN (SELECT $1)", "@ = ANY([$1])", "@ IN [$1]",
		"[@] = [$1]", "(@, 1) = ($1, 1)", "{'a': @} = {'a': $1}", "@ = CASE WHEN id > 0 THEN $1 END", "@ = greatest($1, NULL)",
		"CASE @ WHEN $1 THEN true END", "@ IS NOT DISTINCT FROM (SELECT max(v) FROM (VALUES ($1)) p(v))", "nullif(@, (SELECT $1)) IS NULL",
		"(@, 1) IN (($1, 1), ($1, 2))", "MAP {1: @} = MAP {1: $1}",
	} {
		for _, c := range [][3]string{
			{"hour(ts)", "1.4", "1.4"}, {"price", "1.254", "1.254"}, {"price", "1.25", "1.25"}, {"encode(tenant)", `\x61636d65`, "'acme'::BLOB"},
			{"ts", "2024-03-01 05:00:00 PM", "TIMESTAMP '2024-03-01 17:00:00'"}, {"ts", "2024-03-02", "DATE '2024-03-02'"},
			{"ts", "2024-03-01T05:00:00.000+00:00", "TIMESTAMP '2024-03-01 05:00:00'"}, {"price", "1.250", "1.25"}, {"hour(ts)", "1.0", "1"},
		} {
			where := strings.ReplaceAll(place, "@", c[0])
			got, want := count(where, []byte(c[1])), count(strings.ReplaceAll(where, "$1", c[2]))
			if got.Err != nil {
				continue
			}
			if answered++; inText(got) != inText(want) {
				t.Errorf("%s, with %s: got %s, want %s", where, c[1], inText(got), inText(want))
			}
		}
	}
	if answered < 100 {
		t.Errorf("only %d were answered", answered)
	}
}

func TestAParameterInAnUnusualPlaceOrFormIsAccepted(t *testing.T) {
	s := newScene(t, "--time", "events=ts")
	s.writeEvents()
	s.sync("events")
	s.check("SELECT count(*) FROM events")
	const lag = "SELECT max(p) FROM (SELECT lag($1, 1, %s) OVER (ORDER BY ts) AS p FROM events)"
	send(t, s.postgres(), []sent{
		{"SELECT $1", "2024 03 02", pgtype.DateOID, "2024-03-02"},
		{fmt.Sprintf(lag, "12.5"), "∅", pgtype.NumericOID, "12.500"},
		{fmt.Sprintf(lag, "1.23456"), "∅", pgtype.NumericOID, "1.23456"},
		{fmt.Sprintf(lag, "'12.5'"), "∅", pgtype.NumericOID, "12.500"},
		{countWhere + "contains($1::TEXT, tenant) AND tenant IN $2", "acmes|{acme}", 0, "30"},
		{countWhere + "contains(?::TEXT, tenant) AND tenant IN ?", "acmes|{acmes}", 0, "0"},
	})
}
