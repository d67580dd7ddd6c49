package sql

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/sql/duck"
)

const (
	afternoon   = "2024-03-02 03:00:00 PM"
	withAddress = "WITH logs AS (SELECT '10.0.0.1' AS ip, '' AS logged) "
	withLogs    = "WITH logs AS (SELECT '10.0.0.' || 1 AS ip, '2024-03-02T15:00:00.123456789Z' AS logged) "
)

// sendEachWay sends one value with no type, as text, and as a literal, as drivers variously do.
func sendEachWay(t *testing.T, url, sql, value, want string) {
	t.Helper()
	send(t, url, []sent{{sql, value, 0, want}, {sql, value, pgtype.VarcharOID, want}, {strings.ReplaceAll(sql, "$1", duck.Text(value)), "", 0, want}})
}

func TestTextBesideACastOfAColumnIsRefusedOnlyIfItCouldBeMisread(t *testing.T) {
	t.Parallel()
	url := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres
	for value, statements := range map[string][]string{
		"10.0.0.1": {
			"SELECT hour(max(logged::timestamp)) FROM (FROM logs UNION SELECT trim($1), NULL)",
			"SELECT hour(logged::timestamp) FROM logs WHERE ip IN (SELECT trim($1) AS logged)",
			"SELECT hour(TRY(logged::timestamp)) FROM logs WHERE ip IN (SELECT trim($1) AS logged)",
			"SELECT hour(nullif(logged, $1)::timestamp) FROM logs",
			"SELECT hour(logged::timestamp) FROM (FROM logs WHERE ip = $1)",
			"SELECT hour(TRY(logged::timestamp)) FROM (FROM logs WHERE ip = $1)",
			"SELECT hour(TRY_CAST(logged AS timestamp)) FROM (SELECT *, $1 AS v FROM logs)",
			"SELECT hour(logged::timestamp) FROM logs JOIN (VALUES ($1)) p(v) ON ip = v",
			"SELECT hour(logged::timestamp) FROM logs WHERE ip IN (SELECT unnest([$1]))",
			"SELECT hour(logs.logged::timestamp) FROM logs, (SELECT $1 AS logged) p",
			", e(ts) AS (SELECT timestamp '2024-03-02 15:00') SELECT hour(e.ts::time) FROM e WHERE EXISTS (SELECT $1 AS ts) GROUP BY ts::time",
			"SELECT hour(max(logged::timestamp)) FROM (FROM logs UNION SELECT $1, NULL)",
			"SELECT hour(TRY(logged::timestamp)) FROM logs WHERE ip IN (SELECT $1 AS logged)",
			"SELECT hour(coalesce(logged, $1)::timestamp) FROM logs",
			"SELECT hour(b::timestamp) FROM (VALUES (trim($1), '2024-03-02T15:00:00.123456789Z')) p(a, b)",
			"SELECT hour(TRY(b::timestamp)) FROM (VALUES (trim($1), '2024-03-02T15:00:00.123456789Z')) p(a, b)",
			"SELECT hour(b::timestamp) FROM (SELECT $1, logged FROM logs) p(a, b)",
			"SELECT hour(logged::timestamp) FROM (SELECT ip, logged FROM logs UNION SELECT $1, logged FROM logs)",
			"SELECT hour((CASE WHEN ip = $1 THEN logged END)::timestamp) FROM logs",
			"SELECT hour((max(logged) FILTER (starts_with(ip, $1)))::timestamp) FROM logs",
			"SELECT hour((SELECT logged FROM logs WHERE ip = $1)::timestamp)",
		},
		afternoon: {
			", a AS (SELECT $1 AS v), b(w) AS (SELECT trim(v) FROM a) SELECT hour(x::timestamp) FROM b c(x)",
			", a AS (SELECT $1 AS v) SELECT hour(a.v::timestamp) FROM a",
			"SELECT hour(p.v::timestamp) FROM (FROM (SELECT $1 AS v)) p",
			"SELECT hour(max(b::timestamp)) FROM (VALUES (1, NULL), (2, trim($1))) p(a, b)",
			"SELECT hour(column1::timestamp) FROM (VALUES ($1))",
			"SELECT hour(v::timestamp) FROM unnest([$1]) p(v)",
			"SELECT hour(unnest::timestamp) FROM unnest([$1])",
			"SELECT hour(#1::timestamp) FROM (SELECT $1)",
			"SELECT hour(v::timestamp) FROM (SELECT unnest({'v': $1}))",
			"SELECT hour(w::timestamp) FROM (SELECT * RENAME (v AS w) FROM (SELECT $1 AS v))",
			"SELECT hour(ip::timestamp) FROM (SELECT * REPLACE ($1 AS ip) FROM logs)",
			"SELECT hour(ip::timestamp) FROM (SELECT ip FROM logs WHERE false UNION SELECT $1)",
			"SELECT hour(ip::timestamp) FROM (FROM logs WHERE false UNION SELECT $1, '')",
			"SELECT hour(list_transform([$1], lambda x: x::timestamp)[1])",
			"SELECT hour((ARRAY[$1]::text[]::timestamp[])[1])",
			"SELECT hour((coalesce(string_to_array($1, ','), ['2024-01-01'])::timestamp[])[1])",
			"SELECT hour((('[' || $1 || ']')::timestamp[])[1])",
			"SELECT hour(([string_split($1, ',')]::timestamp[][])[1][1])",
			"SELECT hour((l::timestamp[])[1]) FROM (SELECT [$1] AS l)",
			"SELECT hour(({'v': $1}::STRUCT(v timestamp)).v)",
			"SELECT hour(TRY_CAST(string_split($1, ',') AS timestamp[])[1])",
			"SELECT hour((string_split($1, ',')::timestamp[1])[1])",
			"SELECT hour(TRY(v::timestamp)) FROM (SELECT $1 AS v)",
			"SELECT hour((to_json($1::text)->>'$')::timestamp) FROM (SELECT 1) WHERE to_json($1::text)::timestamp IS NOT NULL",
		},
	} {
		for _, sql := range statements {
			// PostgreSQL's dialect casts an array's items where they stand, and has no JSON paths.
			url := url
			if strings.Contains(sql, "::text[]::") || strings.Contains(sql, "'$'") {
				url = inDuckDBs(url)
			}
			if value == afternoon {
				sendEachWay(t, url, withAddress+sql, afternoon, "42000")
				sendEachWay(t, url, withAddress+sql, "2024-03-02T15:00:00.123Z", "15")
			} else {
				sendEachWay(t, url, withLogs+sql, value, "15")
			}
		}
	}
	for _, oid := range []uint32{0, pgtype.TextArrayOID} {
		send(t, inDuckDBs(url), []sent{{"SELECT hour(($1::text[]::timestamp[])[1])", `{"` + afternoon + `",NULL}`, oid, "42000"}})
		send(t, url, []sent{{"SELECT hour(($1::text[]::timestamp[])[1])", `{"` + afternoon + `",NULL}`, oid, "15"}})
		send(t, url, []sent{{"SELECT hour(($1::text[]::timestamp[])[1])", `{"2024-03-02 15:00:00",NULL}`, oid, "15"}})
	}
}

func TestATimeKeepsItsClockAndOffsetInEachType(t *testing.T) {
	t.Parallel()
	url := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres
	const hours = "SELECT count(*) FROM range(timestamp '2024-03-02', timestamp '2024-03-03', INTERVAL 1 HOUR) e(ts) WHERE "
	for _, oid := range []uint32{0, pgtype.VarcharOID} {
		send(t, url, []sent{
			{"SELECT $1::timetz", "2024-07-02 15:00 UTC", oid, "15:00:00+00"},
			{"SELECT trim($1)::time with time zone", "2024-07-02 03:00 PM CET", oid, "15:00:00+01"},
			{"SELECT $1::timetz", "15:00:00 +0930", oid, "15:00:00+09:30"},
			{"SELECT $1::timetz", "14:59:59.9999999+02", oid, "15:00:00+02"},
			{"SELECT $1::timetz", "23:59:59.9999999+02", oid, "24:00:00+02"},
			{"SELECT v = $1 FROM (SELECT timetz '15:00:00+09' AS v)", "2024-07-02 15:00 JST", oid, "t"},
			{"SELECT hour(([$1]::timestamp[1])[1])", afternoon, oid, "15"},
			{"SELECT hour((list_sort([strptime($1, '%Y-%m-%d %I:%M:%S %p')])::timestamp[])[1])", afternoon, oid, "15"},
			{"SELECT v::date FROM (SELECT $1::text AS v)", "03/02/24", oid, "42000"},
		})
		send(t, inDuckDBs(url), []sent{
			{hours + "ts::date >= $1 AND ts >= $1", afternoon, oid, "9"},
			{hours + "ts >= $1 AND ts::date >= $1", afternoon, oid, "9"},
		})
	}
}

const withInstant = "WITH e AS (SELECT timestamptz '2024-07-02 23:30:00+00' AS tz, date '2024-07-02' AS day, 'dt=2024-07-02' AS path) "

// In PostgreSQL's dialect a parameter has one type, as TestATimeInTextHasItsValueInPostgreSQL shows.
func TestADateStaysAsItCameWhereItIsJoinedToText(t *testing.T) {
	t.Parallel()
	url := inDuckDBs(start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres)
	for _, instant := range []string{"tz >= $1", "tz >= $1::timestamptz"} {
		for _, text := range []string{"path = 'dt=' || $1", "path = concat('dt=', $1)", "path = format('dt={}', $1)", "tz <= ($1 || ' 23:59:59')::timestamptz"} {
			send(t, url, []sent{{withInstant + "SELECT count(*) FROM e WHERE " + instant + " AND day = $1::date AND " + text, "2024-07-02", 0, "1"}})
		}
	}
}

func TestALongListOfNanosecondTimesIsRounded(t *testing.T) {
	t.Parallel()
	url := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres
	times := "{" + strings.Repeat("2024-03-02T15:00:00.000009789Z,", 12000) + "NULL}"
	send(t, url, []sent{{"SELECT list_max($1::timestamptz[]) AS last", times, pgtype.TextArrayOID, "2024-03-02 15:00:00.00001+00"}})
}

func TestATimeParameterInARarePlaceIsRead(t *testing.T) {
	t.Parallel()
	const nanos = "2024-03-02T14:59:59.9999999Z"
	url := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres
	for _, c := range [][3]string{
		{withLogs + "SELECT max(logged::timestamp) FROM (FROM logs UNION SELECT trim($1), NULL)", "10.0.0.1", "2024-03-02 15:00:00.123457"},
		{withLogs + "SELECT count(TRY(logged::timestamp)) FROM logs WHERE ip IN (SELECT trim($1) AS logged)", "10.0.0.1", "1"},
		{"SELECT v::timestamp, v::timestamptz, v::date, v FROM (SELECT $1 AS v)", nanos, "2024-03-02 15:00:00 2024-03-02 15:00:00+00 2024-03-02 " + nanos},
		{"SELECT TRY_CAST(v AS timestamp) FROM unnest([$1, 'soon']) p(v) GROUP BY TRY_CAST(p.v AS timestamp) ORDER BY 1", nanos, "2024-03-02 15:00:00] ["},
		{"SELECT $1, hour(list_transform([$1], lambda x: x::timestamp)[1])", nanos, nanos + " 15"},
		{"SELECT $1, hour(list_transform([$1], lambda x: x::timestamp)[1])", afternoon, "42000"},
		{"SELECT hour(({'v': $1}::STRUCT(v timestamp)).v)", afternoon, "42000"},
		{"SELECT hour(({'v': $1}::STRUCT(v timestamp)).v)", nanos, "42000"},
	} {
		sendEachWay(t, url, c[0], c[1], c[2])
	}
	// PostgreSQL refuses these too, since it compares no time with text.
	send(t, url, []sent{
		{"SELECT tz = trim($1) FROM (SELECT timestamptz '2024-07-02 14:00:00+00' AS tz)", "2024-07-02 15:00:00 CET", pgtype.VarcharOID, "22P02"},
		{"SELECT tz = trim($1)::timestamptz FROM (SELECT timestamptz '2024-07-02 14:00:00+00' AS tz)", "2024-07-02 15:00:00 CET", pgtype.VarcharOID, "t"},
		{"WITH p AS (SELECT $1 AS v) SELECT v || '', d = v FROM p, (SELECT date '2024-03-02' AS d)", "0044-03-15 BC", pgtype.VarcharOID, "22P02"},
	})
}

// In PostgreSQL's dialect a parameter has one type, as TestATimeInTextHasItsValueInPostgreSQL shows.
func TestAnInstantsParameterIsInTheSessionsZoneEverywhere(t *testing.T) {
	t.Parallel()
	url := inDuckDBs(start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres)
	// inSession is the answer once each place has the cast that the refusal asks for.
	for sql, inSession := range map[string]string{
		"SELECT count(*) FROM e WHERE ($1 IS NULL OR tz >= $1) AND day >= $1::date":                       "1",
		"SELECT count(*) FROM e WHERE '2024-07-02 23:30:00+00'::TIMESTAMPTZ_NS >= $1 AND day >= $1::date": "1",
		"SELECT count(*) FROM e WHERE tz >= $1 AND day >= $1":                                             "0",
		"SELECT count(*) FROM e WHERE tz >= $1 AND day >= $1::date AND path <> 'dt=' || $1":               "1",
		"SELECT count(*) FROM e WHERE tz >= $1 AND tz::timestamp >= $1":                                   "1",
		"SELECT CAST($1 AS timestamptz) IS NULL, $1::time":                                                "f 23:00:00",
	} {
		for _, value := range []string{"2024-07-03T08:00:00+09:00", "2024-07-03 08:00:00 Asia/Tokyo", "2024-07-03 08:00 JST"} {
			send(t, url, []sent{
				{withInstant + sql, value, 0, "22P02"},
				{withInstant + strings.NewReplacer("$1::time", "$1::timestamptz::timestamp::time", "$1", "$1::timestamptz").Replace(sql), value, 0, inSession},
			})
		}
	}
	send(t, url, []sent{
		// It makes no difference which zone these are read in.
		{withInstant + "SELECT count(*) FROM e WHERE tz >= $1 AND tz::timestamp >= $1", "2024-07-02T23:00:00.000+00:00", 0, "1"},
		{withInstant + "SELECT count(*) FROM e WHERE tz >= $1 AND day >= $1", "2024-07-02T00:00:00Z", 0, "1"},
		// PostgreSQL would compare the day with 23:00.
		{withInstant + "SELECT count(*) FROM e WHERE tz >= $1 AND day >= $1", "2024-07-02T23:00:00Z", 0, "22P02"},
	})
}

func TestANestedRealHasAFloatsDigits(t *testing.T) {
	t.Parallel()
	send(t, start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres, []sent{
		{"SELECT [[0.1, NULL], NULL]::REAL[][]", "", 0, "[[0.1,null],null]"},
		{"SELECT [0.1, 0.2]::REAL[2]", "", 0, "[0.1,0.2]"},
		{"SELECT [['nan', '-inf', '1e-45']]::REAL[][]", "", 0, `[["NaN","-Infinity",1e-45]]`},
		{"SELECT {'FLOAT': 0.1::REAL, 'b': 0.1::REAL::DOUBLE}", "", 0, `{"FLOAT":0.1,"b":0.10000000149011612}`},
		{"SELECT MAP {0.1::REAL: 0.2::REAL}", "", 0, `{"0.1":0.2}`},
		{"SELECT [0.1::REAL::UNION(f REAL, d DOUBLE, s VARCHAR)]", "", 0, `[{"f":0.1}]`},
		{"SELECT {'a': 0.1::REAL, 'v': 1::VARIANT}", "", 0, "0A000"},
		{"SELECT 0.1::REAL::VARIANT", "", 0, "0A000"},
		{"SELECT 0.1::REAL::VARIANT::REAL", "", 0, "0.1"},
	})
}
