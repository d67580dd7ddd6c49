package sql

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestPostgreSQLsDialect(t *testing.T) {
	s := newScene(t, "--time", "events=ts")
	s.writeEvents()
	s.write("pairs/a.parquet", "SELECT range // 2 / 100 AS x, 'Infinity'::DOUBLE AS y FROM range(600)")
	s.sync("events", "pairs")
	s.check("SELECT count(*) FROM events")
	s.check("SELECT count(*) FROM pairs")
	for name, test := range map[string]func(*testing.T, string){
		"each expression alone": eachExpressionIsJudgedAlone, "parameters": parametersHavePostgreSQLsMeaning, "refusals": aRefusalSaysWhatToDo,
		"setting": aConnectionChoosesItsDialect, "pruning": rewrittenConditionsStillPrune, "digits": noMatchRestsOnDigitsThatDiffer,
		"percentiles": aPercentileOfEqualValuesIsThatValue, "ties": tiesArePostgreSQLs, "large quotients": largeQuotientsAreAnswered,
		"zeros": onlyADivisionByZeroFails, "series": aSeriesHasItsOperandsType,
	} {
		t.Run(name, func(t *testing.T) { test(t, s.postgres()) })
	}
	t.Run("known differences", func(t *testing.T) {
		q := sqltest.Query{SQL: "SELECT count(*) FROM events WHERE id < 0 HAVING min(ts) = 0.5"}
		s.plain(q) // One DuckDB answers it.
		refusal := testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": q.SQL})).Error
		testkit.IntermittentBug(t, "a cast that no row reaches fails a statement's first use", strings.Contains(refusal, "Conversion Error"))
	})
	if got := fmt.Sprint(testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": "SELECT 7 / 2"})).Rows); got != "[[3.5]]" {
		t.Errorf("over HTTP, 7 / 2 is %s", got)
	}
}

func eachExpressionIsJudgedAlone(t *testing.T, url string) {
	send(t, url, []sent{
		{"SELECT 7 / 2, 7 // 2, 7.5 // 2, len('abcdefg') / 2, count_if(true) / 2", "", 0, "3 3 3.75 3 0.5"},
		{"SELECT list_transform([7], lambda x, i: x / 2 + i / 2), [x / 2 FOR x IN [9] IF x / 2 = 4]", "", 0, "{3} {4}"},
		{"SELECT 7 AS a, a / 2 AS b WHERE b / 2 = 1", "", 0, "7 3"},
		{"SELECT s.n / 2, s.l[1] / 2 FROM (SELECT {'n': 7, 'l': [9]} AS s)", "", 0, "3 4"},
		{"SELECT a / 2 FROM (SELECT * EXCLUDE (b) FROM (SELECT 1.5 AS b, 7 AS a)) GROUP BY ALL", "", 0, "3"},
		{"SELECT avg(n) AS n FROM (VALUES (1), (2)) v(n) HAVING n / 2.0 = 0.75", "", 0, "1.500000000000000000"},
		{"SELECT max(range / 2), max(r / 2) FROM range(8) r", "", 0, "3 3"},
		{"SELECT regexp_full_match('page', 'p.*'), 'page' SIMILAR TO 'p.*', 'abc'[-1], round(1.25::float8, 1), {Key: 1} WHERE regexp_matches('ab', '\\bab')", "", 0,
			`t f c 1.3 {"Key":1}`},
	})
}

func parametersHavePostgreSQLsMeaning(t *testing.T, url string) {
	const like = `SELECT count(*) FROM (VALUES ('page_view'), ('pageXview')) t(kind) WHERE kind LIKE $1`
	send(t, url, []sent{
		{like, `%page\_view%`, 0, "1"},
		{like, `%page\_view%`, pgtype.VarcharOID, "1"},
		{"SELECT 7 / $1", "2", 0, "3"},
		{"SELECT 7 / $1", "2", pgtype.Int8OID, "3"},
		{"SELECT 7 / $1", "2", pgtype.NumericOID, "3.5"},
		{"SELECT 7 / $1", "2", pgtype.Float8OID, "3.5"},
		{"SELECT 7 / $1", "2.5", 0, "2.8"},
		{"SELECT $1::float, $1::real", "99966006.55", pgtype.NumericOID, "99966006.55 99966010.0"},
		{"SELECT 'ab' SIMILAR TO $1, 'ab' ~ $2, extract(second FROM $3::timestamp) WHERE TIMESTAMP '2024-03-02' > $4", "a%|^.b|2024-03-01 00:00:41.5|2024-03-01 03:00 PM", 0, "t t 41.500000"},
	})
	conn := connect(t, url)
	expect(t, conn, "[[4 3]]", "SELECT max(extract(hour FROM ts)::int / $1), 7 / $1 FROM events", 2)
	expect(t, conn, "[[2.38]]", "SELECT round(avg(price) / $1, $2) FROM events", 2, 2)
	expect(t, conn, "[[2024-02-29T22:00:00Z]]", "SELECT TIMESTAMPTZ '2024-03-01 00:00:00Z' AT TIME ZONE $1", "UTC+2")
	// It is described as a numeric, and then runs in doubles.
	var small pgtype.Numeric
	testkit.Check(conn.QueryRow(t.Context(), "SELECT max(price) / max(price) / $1::bigint FROM events", int64(3e12)).Scan(&small))
	if got := testkit.Must(small.Float64Value()).Float64; got != 1/3e12 {
		t.Errorf("a small quotient is %v", got)
	}
	expect(t, conn, "[[true]]", "SELECT TRY(1.0 / $1) > 0", 30000)
	expect(t, conn, "[[1.5]]", "SELECT percentile_cont($1) WITHIN GROUP (ORDER BY n) FROM (VALUES (1), (2)) v(n)", 0.5)
	format := "a%s"
	expect(t, conn, "[[a1 b]]", "SELECT format($1, 1), regexp_replace('a', $2, $3)", format, "a+", "b")
}

func aRefusalSaysWhatToDo(t *testing.T, url string) {
	conn := connect(t, url)
	for sql, advice := range map[string]string{
		"SELECT note::char(3) FROM events":                                   "rpad",
		`SELECT "ID" FROM (SELECT 1 AS id, 2 AS "ID") o`:                     "rename one",
		"SELECT format('{}', note) FROM events":                              "%s",
		"SELECT '{}'::json ->> '$.a'":                                        "json_extract_string",
		"SELECT count(*) FROM events WHERE ts AT TIME ZONE tenant > now()":   "Europe/Berlin", // A server finds this.
		"SELECT a / 2 FROM (SELECT * REPLACE (7 AS a) FROM (SELECT 1 AS a))": "add a cast",
		"SELECT stddev(1700000000000000000.5 + id) FROM events":              "subtract a constant",
		"SELECT round(stddev(DISTINCT id % 7 * 1000000), 2) FROM events":     "in a subquery",
		"SELECT '123456789012345678901'::text::numeric":                      "give a precision",
		"SELECT round(1e30::float8::numeric)":                                "float8",
	} {
		if got := show(conn, sql); !strings.HasPrefix(got, "0A000") || !strings.Contains(got, advice) || !strings.Contains(got, "SET tidemark.dialect = duckdb") {
			t.Errorf("%s\ngot %s, want a refusal with %q", sql, got, advice)
		}
	}
	expect(t, conn, `42000 Binder Error: Referenced column "nothing"`, "SELECT nothing / 2 FROM events")
	rows := "true"
	for range 8 {
		rows = "(" + rows + ", 1) IN (" + strings.Repeat("(true, 1), ", 100) + "(true, 1))"
	}
	expect(t, conn, "0A000 a statement that is this large", "SELECT left('a', ("+rows+")::int) FROM events")
	expect(t, conn, "0A000 a statement that is this large", "SELECT "+strings.Repeat("round(", 40)+"price::float"+strings.Repeat(")", 40)+" FROM events")
}

func noMatchRestsOnDigitsThatDiffer(t *testing.T, url string) {
	conn := connect(t, url)
	const rows = `SELECT count(*) FROM (VALUES (1.10, 1.1, '{"m": 19.990, "v": "1.10"}'::json), (NULL, 2.0, '{}'::json)) t(price, x, j) WHERE `
	for advice, conditions := range map[string][]string{
		"round(x, 2)": {
			"coalesce(price, 0)::text = '0'", "coalesce(price, '0') || '' = '0'", "concat(greatest(price, 2)) = '2'",
			"format('%s', CASE WHEN x > 1.5 THEN x ELSE price END) = '2.0'", "(-coalesce(price, 1) * 10000000000000000)::text = '-10000000000000000'",
			"(SELECT max(n)::text FROM (SELECT 1.5 AS n UNION ALL SELECT 2) u) = '2'", "array_to_string(ARRAY[1.5, 2], ' ') = '1.5 2'",
		},
		"round it first": {
			"exp(ln(x)) >= 1.1", "exp(ln(x)) BETWEEN 1 AND 1.1", "exp(ln(x)) IN (0, 1.1)", "sqrt(x) * sqrt(x) = ANY('{1.1}')", "exp(ln(x)) - x = 0",
			"nullif(exp(ln(x)), x) IS NULL", "CASE exp(ln(x)) WHEN x THEN true END", "sign(exp(ln(x)) + -x) = 0", "ln(exp(ln(x)) / x) > 0",
			"x ^ 0.5 >= 1.4142135623731", "(x * 2) ^ 0.5 < 2.00000000000000000001", "1.1 IN (SELECT 1.21 ^ 0.5)", "1.1 >= ALL (SELECT 1.21 ^ 0.5)", "(1.1, 1) IN (SELECT sqrt(1.21), 1)",
			"exp(ln(x)) IS DISTINCT FROM 1.1", "ARRAY[sqrt(x)] = ARRAY[1.0]", "ARRAY[sqrt(x)] @> ARRAY[1.0]", "EXISTS (SELECT 1 FROM (SELECT sqrt(1.21) AS n) a JOIN (SELECT 1.1 AS n) b USING (n))",
			"(ARRAY[x / 7])[1] * 7 >= x", "(ARRAY[x / 3])[1] = 0.66666666666666666667", "x / 3e12 >= 0 AND (ARRAY[x / 3])[1] * 3 >= x",
			"(SELECT sum(n) FROM (VALUES (sqrt(2.0)), (sqrt(8.0)), (-sqrt(18.0))) v(n)) = 0",
			"true GROUP BY ln(x) + 1", "true GROUP BY x ORDER BY ln(x) - ln(x * 2)", "true HAVING count(DISTINCT ln(x) + 1) > 0", "true GROUP BY x ORDER BY rank() OVER (ORDER BY ln(x) + 1)",
			"EXISTS (SELECT DISTINCT ln(2.0) + 1)", "EXISTS (SELECT ln(2.0) + 1 INTERSECT SELECT 2)", "EXISTS (SELECT ln(2.0) + 1 AS n GROUP BY 1)",
			"(SELECT ln(n) + 1 AS x FROM (VALUES (2.0), (2.0)) v(n) ORDER BY x, 1 LIMIT 1) > 0",
		},
		"round to more places": {
			"floor(exp(ln(x))) = 2", "floor((ARRAY[x / 3])[1] * 3) = 2", "round(exp(ln(x)) / 4) = 0", "round((ARRAY[x / 7])[1] * 0.875, 1) = 0.2", "(exp(ln(x)) / 4)::int = 0",
			"floor((ARRAY[x / 7])[1] * 7 - x) = 0", "ceil(exp(ln(x)) * 1000000) > 0", "trunc(exp(ln(x)) * 1000000000, 2) > 0",
			"floor((ARRAY[x / 3])[1] * 3000000000) > 0", "round((ARRAY[x / 7])[1] * 0.875 + 1000000000, 1) > 0", "floor(100000 / 3.0 + (ARRAY[x / 3])[1]) > 0",
			"round(exp(ln(x + 4000001)) / 2) > 0", "round(ln(x), 20) > 0",
		},
		"work in float8": {"ln(x + 100000000000000000) > 0", "true HAVING ln(stddev(x + 10000000000000000000)) > 0"},
		"json_extract":   {"(repeat('[', 30) || repeat(']', 30))::json ->> 0 LIKE '[%'"},
	} {
		for _, condition := range conditions {
			if got := show(conn, rows+condition); !strings.HasPrefix(got, "0A000") || !strings.Contains(got, advice) {
				t.Errorf("%s\ngot %s, want a refusal with %q", condition, got, advice)
			}
		}
	}
	for _, condition := range []string{
		"round(coalesce(price, 0), 2)::text = '0.00'", "coalesce(price, 0.00)::text = '0.00'", "coalesce(price, 0)::numeric(9, 1) || '' = '0.0'",
		"coalesce(price, 0) = 0", "round(x ^ 2, 6) = 1.21", "x ^ 2 > 2", "sqrt(x - 1.1) = 0", "x::float8 ^ 2 = 4", "x / 3e12 > 0 AND x / 4 = 0.5",
		"j ->> 'v' = '1.10'", "(j ->> 'm')::numeric = 19.99", "j ->> 'm' LIKE '%.990'", "x ^ 2 <= 1.21", "floor(round(x / 3 * 3, 9)) = 2", "round(sqrt(x) * sqrt(x), 6) = 2", "round(x / 1.6 * 0.3, 2) = 0.38", "x ^ 2 - 1.21 = 0", "sqrt(x * x) <= 1.1",
		"x ^ 2 = 1.21", "1.21 <> power(x, 2)", "x ^ 2 IN (0, 1.21)", "x ^ 2 = ANY('{1.21}')", "x < 2 AND 1.21 IN (SELECT 1.1 ^ 2)", "nullif(x ^ 2, 1.21) IS NULL",
		"CASE x ^ 2 WHEN 1.21 THEN true END", "x ^ 2 IS DISTINCT FROM 1.21", "x < 2 AND EXISTS (SELECT 1 FROM (SELECT 1.1 ^ 2 AS n) a JOIN (SELECT 1.21 AS n) b USING (n))",
		"floor(x * 1000000000 / 7 * 3) = 857142857", "round(x * 1000000000 / 7 * 3, 4) = 857142857.1429", "floor(sqrt(x) * 1234567890) = 1745942653", "floor(x / 0.8 * 4 - 10) = 0",
	} {
		expect(t, conn, "[[1]]", rows+condition)
	}
	expect(t, conn, "[[1]]", rows+"sqrt(x - 1.1) = $1", 0)
	expect(t, conn, "0A000 sorting", rows+"true GROUP BY ln(x * $1)", 2)
	expect(t, conn, "[[1]]", rows+"coalesce(price, $1)::text = '0.25'", "0.25")
	expect(t, conn, "[[true]]", "SELECT avg(price) / nullif(stddev(price), 0) > 0 FROM events")
	expect(t, conn, "0A000 the text of a numeric", "SELECT count(*) FROM events WHERE coalesce(price, 0)::text = '0'")
}

// Otherwise a test against it loses all the rows that have that value.
func aPercentileOfEqualValuesIsThatValue(t *testing.T, url string) {
	conn := connect(t, url)
	const prices = ` FROM (SELECT n / 100.0 AS price FROM generate_series(1, 300) a(n), generate_series(1, 2) b) p GROUP BY price HAVING `
	for _, percentile := range []string{
		"percentile_cont(0.3) WITHIN GROUP (ORDER BY price)", "percentile_cont(0.7) WITHIN GROUP (ORDER BY price::float8 DESC)",
		"(percentile_cont(ARRAY[0.5, 0.3]) WITHIN GROUP (ORDER BY price))[2]",
	} {
		expect(t, conn, "[[300]]", "SELECT count(*) FROM (SELECT price"+prices+percentile+" = price) g")
	}
	// The scan takes this one.
	expect(t, conn, "[[0]]", `SELECT count(*) FILTER (WHERE p <> x) FROM (SELECT x, percentile_cont(0.3) WITHIN GROUP (ORDER BY x) AS p FROM pairs GROUP BY x) g`)
	expect(t, conn, "0A000 percentile_cont", "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY y) FROM pairs") // PostgreSQL gives NaN.
}

// The answers are PostgreSQL 15's.
func largeQuotientsAreAnswered(t *testing.T, url string) {
	conn := connect(t, url)
	const times = " FROM (SELECT 1700000000000000 + n AS us FROM generate_series(1, 100) g(n)) t"
	expect(t, conn, "[[50]]", "SELECT count(*)"+times+" WHERE us > (SELECT avg(us)"+times+")")
	expect(t, conn, "[[1] [0]]", "SELECT us % 2"+times+" GROUP BY 1 ORDER BY sum(us / 60.0), 1")
	expect(t, conn, "[[1]]", "SELECT count(*) FROM (SELECT round(stddev(n), 2) AS s, round(variance(n)) AS v FROM (VALUES (0), (2001)) t(n)) d WHERE s > 0 AND v = 2002001")
	expect(t, conn, "[[1]]", "SELECT count(*) WHERE 1000000000001 / 1024.0 = 1000000000001 / abs(1024.0)")
}

// PostgreSQL 15 counts one row for each condition. It gives 4 / 3.0 sixteen places, 16000 / 12000.0 twenty, and a large deviation none.
func tiesArePostgreSQLs(t *testing.T, url string) {
	conn := connect(t, url)
	for _, condition := range []string{
		"4 / 3.0 < 16000 / 12000.0", "5 / 3.0 > 19995 / 11997.0", "1700000000000000001 / 1e9 = 1700000000",
		"floor(100000 / 3.0 + 2 / 3.0) = 33333", "4 / 3.0 / 1000 <> 16000 / 12000.0 / 1000", "1000000000.0 / 1000000001 < 1000000001.0 / 1000000002",
		"(SELECT count(DISTINCT a / b) FROM (VALUES (4.0, 3), (16000.0, 12000)) v(a, b)) = 2",
		"(SELECT count(DISTINCT a / b) FROM (VALUES (4.0, 3), (16000.0, 12000), (1.0, 30000)) v(a, b)) = 3", // It runs in doubles.
		"(SELECT count(DISTINCT a / b / 1000) FROM (VALUES (4.0, 3), (16000.0, 12000)) v(a, b)) = 2",
		"(SELECT count(DISTINCT q) FROM (SELECT a / b / 1000 AS q FROM (VALUES (4.0, 3), (16000.0, 12000)) v(a, b)) s) = 2",
		"(SELECT count(*) FROM (SELECT a / b / 1000 FROM (VALUES (4.0, 3), (16000.0, 12000)) v(a, b) UNION SELECT 0) s) = 3",
		"(SELECT count(DISTINCT abs(a / b / 1000)) FROM (VALUES (4.0, 3), (16000.0, 12000)) v(a, b)) = 2",
		"floor(abs(4 / 3.0 / 1000) - abs(16000 / 12000.0 / 1000)) = -1",
		"(SELECT round(3 / mean, 2) FROM (SELECT avg(n) AS mean FROM (VALUES (2), (3), (3)) v(n)) s) = 1.13",
		"(SELECT round(stddev(n), 2) FROM (VALUES (0), (100000000000)) v(n)) = 70710678119",
		"(SELECT stddev(n + 100000000000000000) FROM (VALUES (1.0), (2.0), (3.0)) v(n)) = 1",
	} {
		expect(t, conn, "[[1]]", "SELECT count(*) WHERE "+condition)
	}
}

func onlyADivisionByZeroFails(t *testing.T, url string) {
	conn := connect(t, url)
	for _, sql := range []string{
		"SELECT 1 / 0", "SELECT 1 % 0", "SELECT 1.5 / 0", "SELECT 1.5::float8 / 0", "SELECT sum(price / (id - id)) FROM events", "SELECT max(id / (id % 2)) FROM events",
		"SELECT sum(price) / (count(*) - count(*)) FROM events",
	} {
		expect(t, conn, "22012", sql)
	}
	expect(t, conn, "42000", "SELECT 'Error: division by zero'::int")
	const rows = " FROM (VALUES (1, 6, 0), (2, 6, 3), (3, 6, 4)) v(id, a, n)"
	expect(t, conn, "[[3] [3] [3]]", "SELECT sum(a / n) FILTER (WHERE n > 0) OVER ()"+rows)
	expect(t, conn, "[[<nil>] [2] [3.5]]", "SELECT (sum(a * 1.0 / n) FILTER (WHERE n > 0) OVER w)::float8"+rows+" WINDOW w AS (ORDER BY id) ORDER BY id")
	expect(t, conn, "[[3] [3] [3]]", "SELECT (sum(sum(a) / sum(n)) FILTER (WHERE sum(n) > 0) OVER ())::int"+rows+" GROUP BY id")
	expect(t, conn, "[[7] [7] [7]]", "SELECT (sum(sum(a / id)) FILTER (WHERE sum(n) <> 4 AND sum(n) <> 3) OVER () + 1)::int"+rows+" GROUP BY id")
}

func aSeriesHasItsOperandsType(t *testing.T, url string) {
	conn := connect(t, url).PgConn()
	for sql, want := range map[string]string{
		"SELECT * FROM generate_series(1, 2)":                                            "generate_series 23 ",
		"SELECT * FROM generate_series(1, 2::int8) g":                                    "g 20 ",
		"SELECT g, g.g FROM generate_series(1, 2) g":                                     "g 23 g 23 ",
		"SELECT * FROM generate_series(1, 2) WITH ORDINALITY g(n)":                       "n 23 ordinality 20 ",
		"SELECT b FROM generate_series(1, 2) a, generate_series(1, a) b WHERE b * 2 > a": "b 23 ",
	} {
		got := ""
		for _, field := range testkit.Must(query(conn, sql)).fields {
			got += fmt.Sprintln(field.Name, field.DataTypeOID)
		}
		if got = strings.ReplaceAll(got, "\n", " "); got != want {
			t.Errorf("%s\nhas the columns %q, want %q", sql, got, want)
		}
	}
}

func aConnectionChoosesItsDialect(t *testing.T, url string) {
	conn := connect(t, url)
	check := func(dialect, half string) {
		t.Helper()
		expect(t, conn, "[["+dialect+"]]", "SHOW tidemark.dialect")
		expect(t, conn, "[["+half+"]]", "SELECT 7 / 2", pgx.QueryExecModeExec)
	}
	check("postgresql", "3")
	expect(t, conn, "[]", "SET tidemark.dialect = DuckDB")
	check("duckdb", "3.5")
	expect(t, conn, "22023", "SET tidemark.dialect = mysql")
	expect(t, conn, "[]", "RESET tidemark.dialect")
	check("postgresql", "3")
}

func rewrittenConditionsStillPrune(t *testing.T, url string) {
	config, notice := testkit.Must(pgx.ParseConfig(url)), ""
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { notice = n.Message }
	conn := testkit.Must(pgx.ConnectConfig(t.Context(), config))
	defer conn.Close(t.Context())
	for _, condition := range []string{
		"ts >= '2024-03-03'",
		"ts BETWEEN '2024-03-03T00:00:00Z' AND '2024-03-04T00:00:00Z'",
		"ts >= DATE '2024-03-04' - INTERVAL '2 days' / 2",
		"ts >= date_trunc('hour', TIMESTAMP '2024-03-03 00:30') AND ts::text LIKE '%\\-%'",
		"ts >= to_timestamp(1709424000000 / 1000.0) AT TIME ZONE 'UTC+0'",
		"ts >= (TIMESTAMPTZ '2024-04-04 00:00Z' - INTERVAL '1 month 1 day') AT TIME ZONE 'UTC'",
		"ts >= (TIMESTAMPTZ '2024-03-05 00:00Z' - INTERVAL '1' DAY - 2 * INTERVAL '12 hours') AT TIME ZONE 'UTC' AND ts < now() - INTERVAL '0.5 days'",
		"ts = ANY(ARRAY[TIMESTAMP '2024-03-03', '2024-03-03 01:00'])",
		"(ts, tenant) = ('2024-03-03', 'acme')",
	} {
		if got := show(conn, "SELECT avg(price), sum(id) / 2 FROM events WHERE "+condition); !regexp.MustCompile(`segments=2\b`).MatchString(notice) || got[0] != '[' {
			t.Errorf("%s\ngot %s and %s, want 2 segments", condition, got, notice)
		}
	}
}

func TestEveryGatewayHasTheClustersDialect(t *testing.T) {
	t.Parallel()
	s := &scene{cluster: start(t, cluster.Options{Stores: 1, Routers: 2, Servers: 1}), lake: newLake(t)}
	answers := func(gateway int, want string) {
		t.Helper()
		clustertest.Eventually(t, clustertest.Patience, func() error {
			conn, err := pgx.Connect(t.Context(), s.cluster.Manifest().Gateways[gateway].Postgres)
			if err != nil {
				return err
			}
			defer conn.Close(t.Context())
			if got := show(conn, "SELECT 7 / 2"); !strings.HasPrefix(got, want) {
				return fmt.Errorf("gateway %d gives %s, want %s", gateway, got, want)
			}
			return nil
		})
	}
	answers(0, "[[3]]")
	late, store := s.cluster.Nodes(cluster.Router)[1], s.cluster.Nodes(cluster.Store)[0]
	late.Kill()
	testkit.Must(s.command("dialect", "set", "duckdb").Output())
	answers(0, "[[3.5]]")
	if out := string(testkit.Must(s.command("dialect", "show").Output())); !strings.Contains(out, "duckdb") {
		t.Errorf("it shows %q", out)
	}

	// The second missed the choice, and comes back while the store is away.
	store.Kill()
	testkit.Check(late.Start())
	answers(1, "58000")
	answers(0, "[[3.5]]")
	testkit.Check(store.Start())
	answers(1, "[[")
	expect(t, connect(t, s.cluster.Manifest().Gateways[1].Postgres), "[[3.5]]", "SELECT 7 / 2")
}
