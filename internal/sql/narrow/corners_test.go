package narrow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func (r *rig) expect(taken bool, statements ...string) {
	r.t.Helper()
	for _, sql := range statements {
		if r.check(sqltest.Query{SQL: sql, Ordered: strings.Contains(sql, "ORDER BY")}) != taken {
			r.t.Errorf("%s\nshould be scanned: %v", sql, taken)
		}
	}
}

func TestValuesAreWrittenToTheLastDigitAsDuckDBDoes(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	r.exact = true
	r.expect(true,
		"SELECT id // 3 AS k, min(odd), max(odd), sum(level), sum(share), min(share), sum(whole), sum(huge), sum(big) FROM readings GROUP BY 1 ORDER BY 1",
		"SELECT site, avg(id), avg(tiny), avg(level) FROM readings GROUP BY 1 ORDER BY 1",
		"SELECT ts, early, seen, due, ok, share, count(*) FROM readings GROUP BY ALL ORDER BY ALL DESC",
		"SELECT count(*), sum(id), avg(id), min(ts) FROM readings WHERE ts < '2001-01-01'",
		"SELECT page FROM readings WHERE ts < '2001-01-01' GROUP BY page",
		"FROM readings SELECT page AS page, count(*) GROUP BY page ORDER BY count(*) DESC, readings.page LIMIT 3",
		"/* it's a panel */ SELECT count(*) FROM readings WHERE id = 3 -- AND id = 4",
	)
}

func TestWhatTheScanCannotBeSureOfIsDeclined(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	for _, rest := range []string{
		"sum(level ORDER BY id) FROM readings", "max(id, 3) FROM readings", "sum(DISTINCT id) FROM readings", "approx_count_distinct(id) FROM readings",
		"sum(single) FROM readings", "sum(ok) FROM readings", "avg(ts) FROM readings", "id FROM readings", "site FROM readings GROUP BY ROLLUP (site)",
		"site FROM readings GROUP BY GROUPING SETS (site, site)", "count(*) FROM readings r(site) WHERE site = 1", "count(*) FROM readings USING SAMPLE 5",
		"count(*) FROM readings, readings b", "count(*) FROM other.readings", "count(*) FROM readings LIMIT -1",
		"count(*) FROM readings WHERE page = '/A' COLLATE nocase", "count(*) FROM readings WHERE page ILIKE '/é'",
		"count(*) FROM readings WHERE tiny = '128'", "count(*) FROM readings WHERE id = $1",
		"count(*) FROM readings WHERE ts < '2024-03-01 00:00:00.6'::TIMESTAMP(0)", "site AS current_date FROM readings WHERE due < current_date GROUP BY 1",
		"page FROM readings GROUP BY 1 ORDER BY page COLLATE nocase", "site, sum(id) AS id FROM readings GROUP BY 1 HAVING sum(id) > 3",
		"count(DISTINCT odd) FROM readings", "median(odd) FROM readings", "odd FROM readings GROUP BY 1", "level * -1 FROM readings GROUP BY 1",
		"quantile_disc(id, -0.5) FROM readings", "percentile_disc(0.5) WITHIN GROUP (ORDER BY id DESC) FROM readings", "quantile_cont(price, 0.5) FROM readings",
		"max(now() - ts) > INTERVAL 1 DAY FROM readings", "max(ts) < now() FROM readings", "max(ts + '03:00:00 PM'::TIME::VARCHAR::INTERVAL) FROM readings",
		"max(id * random()) FROM readings", "max(big + 1) FROM readings", "DISTINCT ON (site) site, id FROM readings",
		"id, row_number() OVER () FROM readings ORDER BY id LIMIT 3", "count(*) FROM readings WHERE id IN (SELECT rank FROM sites)",
		"count(*) FROM readings FULL JOIN sites USING (site)", "count(*) FROM readings LEFT JOIN sites USING (site) WHERE region IS NULL", "sum(rank) FROM readings JOIN sites USING (site)",
		"count(*) FROM readings JOIN sites ON id < rank", "count(*) FROM readings JOIN sites USING (site) WHERE id = rank", "count(*) FROM readings JOIN sites ON huge = rank",
		"count(*) FROM readings UNION ALL SELECT count(*) FROM sites",
	} {
		r.expect(false, "SELECT "+rest)
	}
}

func TestADashboardsPanelsAreScannedInBothDialects(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	r.exact = true
	const rows = " FROM readings WHERE site IN (1, 2) AND ts > now() - INTERVAL '3000 days' AND price < 100.5"
	for range 2 {
		// These need neither a formula, which a token with a filter does not get, nor a last step.
		for _, panel := range []string{
			"SELECT page, count(*) AS n, sum(id)" + rows + " AND name ILIKE '%7_' GROUP BY 1 HAVING sum(id) > 3 ORDER BY n DESC, 1 DESC LIMIT 5",
			"SELECT batch, count(DISTINCT name), count(DISTINCT id), sum(CASE WHEN tiny > 9 THEN 1 ELSE 0 END), sum(CASE WHEN ok THEN tiny ELSE 0 END)" + rows + " GROUP BY 1 ORDER BY 1",
			"SELECT ok, percentile_disc(0.95) WITHIN GROUP (ORDER BY id), percentile_cont(0.37) WITHIN GROUP (ORDER BY id), median(level)" + rows + " GROUP BY 1 ORDER BY 1",
			"SELECT date_trunc('day', seen), date_trunc('hour', seen), extract(dow FROM seen), max(seen)" + rows + " GROUP BY 1, 2, 3 ORDER BY 2",
			"SELECT region, count(*), count(DISTINCT name) FROM readings JOIN sites USING (site) WHERE rank > 0 AND ok GROUP BY 1 ORDER BY 1",
			"SELECT ts, page, level" + rows + " ORDER BY ts DESC, id LIMIT 20",
		} {
			if !r.check(sqltest.Query{SQL: panel, Zone: "America/St_Johns", Ordered: true}) || r.last.NeedsFinish() || r.last.Parts[0].Plan.Formulas != nil {
				t.Errorf("%s\nneeds DuckDB", panel)
			}
		}
		r.expect(true,
			"SELECT coalesce(page, 'none'), round(avg(id), 2), 100.0 * count(ok) / count(*)"+rows+" GROUP BY 1 HAVING count(*) * 9 > min(id) ORDER BY max(id) - min(id), 1",
			"WITH n AS (SELECT name, count(*) AS n"+rows+" GROUP BY 1) SELECT n, count(*), rank() OVER (ORDER BY n) FROM n GROUP BY 1 ORDER BY 1",
			"SELECT sum(CASE WHEN ok THEN 1 ELSE 0 END), count(DISTINCT name), median(id), sum(id) + 1 FROM readings WHERE id < 0",
			"SELECT page, sum(id) + 1 FROM readings WHERE id < 0 GROUP BY 1")
		r.inPostgreSQL()
	}
}

func TestPostgreSQLsQuotientsOfAggregatesNeedNoLastStep(t *testing.T) {
	t.Parallel()
	r := newRig(t, `SELECT i AS id, (i % 7)::INTEGER AS site, (i * 7919 % 1000 - 400)::INTEGER AS ms, (i % 13 * 1.25)::DECIMAL(9, 2) AS price,
		i * 1000000000000 AS big, 3000000000 + i * 7 % 50 AS near, near + 1 AS next FROM range(3000) r(i)`, "site < 3", "site >= 3").inPostgreSQL()
	r.exact = true
	for _, sql := range []string{
		"SELECT id // 9 AS k, avg(ms), avg(price), avg(big) FROM readings GROUP BY 1 ORDER BY avg(ms) DESC, k LIMIT 300",
		"SELECT id // 9 AS k, avg(ms) FILTER (WHERE ms > 500) AS a FROM readings GROUP BY 1 HAVING avg(price) > 7.5 ORDER BY avg(big) DESC",
		"SELECT site, sum(price) / sum(site) AS a FROM readings GROUP BY 1 HAVING sum(site) > 0 ORDER BY a, 1",
		"SELECT site FROM readings GROUP BY 1 ORDER BY sum(price) / sum(big)",
		"SELECT id FROM readings WHERE id < 200 GROUP BY 1 ORDER BY sum(near) / sum(next) DESC, id", // These differ only past 18 places.
	} {
		if !r.check(sqltest.Query{SQL: sql, Ordered: true}) || r.last.NeedsFinish() {
			t.Errorf("%s\nneeds DuckDB", sql)
		}
	}
	// DuckDB must fail these, for a zero or for too few digits.
	for _, rest := range []string{"ORDER BY sum(price) / sum(site)", "HAVING sum(price) / sum(site) < 0", "HAVING sum(price) / sum(big) > 0"} {
		if _, taken := r.scan(sqltest.Query{SQL: "SELECT site FROM readings GROUP BY 1 " + rest}); taken {
			t.Errorf("the scan took %s", rest)
		}
	}
}

func TestAValueThatWentIntoAShapeIsNotTakenForAnother(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	const sql = "SELECT count(*) AS n FROM readings WHERE id % $1 = $2 AND site <> $2 AND batch < $3"
	for range 2 {
		for _, values := range [][]string{{"7", "1", "3"}, {"7", "1", "2"}, {"5", "1", "2"}, {"5", "2", "2"}} {
			got, taken := r.scan(sqltest.Query{SQL: sql}, syntax.Number(values[0]), syntax.Number(values[1]), syntax.Number(values[2]))
			if !taken {
				t.Fatal("it was declined")
			}
			written := strings.NewReplacer("$1", values[0], "$2", values[1], "$3", values[2]).Replace(sql)
			r.compare(got, sqltest.Query{SQL: written})
			r.expect(true, written, "SELECT count(*) FILTER (WHERE id < "+values[0]+") FROM readings")
		}
		r.inPostgreSQL()
	}
}

func TestLocalTimesAreRightOrDeclinedAroundEachChangeOfClocks(t *testing.T) {
	t.Parallel()
	r := newRig(t, `SELECT i AS id, (i // 700)::INTEGER AS site, TIMESTAMP '2011-01-01' + to_minutes(i * 47) AS ts, ts::TIMESTAMPTZ AS seen FROM range(11300) r(i)`, "site < 8", "site >= 8")
	scanned := 0
	for _, zone := range []string{"Europe/Berlin", "America/Sao_Paulo", "America/Havana", "Australia/Lord_Howe", "Pacific/Apia", "America/St_Johns", "Asia/Kathmandu", "Africa/Casablanca"} {
		for _, key := range []string{"date_trunc('hour', seen)", "date_trunc('day', seen)", "date_trunc('week', seen)", "date_trunc('month', seen)", "seen::DATE", "hour(seen)", "seen"} {
			for _, rows := range []string{"true", "site = 4", "site = 13"} {
				if r.check(sqltest.Query{SQL: "SELECT " + key + " AS k, count(*), min(id) FROM readings WHERE " + rows + " GROUP BY 1", Zone: zone}) {
					scanned++
				}
			}
		}
	}
	if scanned < 120 {
		t.Errorf("the scan took only %d of 168", scanned)
	}
}

// Where clocks change within an hour, PostgreSQL starts a row's hour by the row's own offset. Each row is read alone, so that no other is declined.
func TestAnHourInWhichClocksChangeIsRightOrDeclined(t *testing.T) {
	t.Parallel()
	r := newRig(t, `SELECT i AS id, i::INTEGER AS site, TIMESTAMP '2024-04-06 13:05' + to_minutes(i * 15) AS ts, ts::TIMESTAMPTZ AS seen FROM range(16) r(i)`, "true")
	for range 2 {
		scanned := 0
		for _, zone := range []string{"Australia/Lord_Howe", "Pacific/Chatham"} {
			for id := range 16 {
				row, hour := fmt.Sprint(" FROM readings WHERE id = ", id), fmt.Sprintf("date_trunc('hour', TIMESTAMPTZ '2024-04-06 %d:%02d:00Z')", 13+id/4, 5+id%4*15)
				for _, sql := range []string{"SELECT date_trunc('hour', seen) AS k, count(*)" + row + " GROUP BY 1", "SELECT count(*) FROM readings WHERE seen >= " + hour} {
					if r.check(sqltest.Query{SQL: sql, Zone: zone}) {
						scanned++
					}
				}
			}
		}
		if scanned < 32 {
			t.Errorf("the scan took only %d of 64", scanned)
		}
		r.inPostgreSQL()
	}
}

func TestUnusualValuesAreRightOrDeclined(t *testing.T) {
	t.Parallel()
	r := newRig(t, `SELECT TIMESTAMP '2024-01-01' AS ts, * FROM (VALUES
		(1, -(0::DOUBLE), '-nan'::DOUBLE, 'infinity'::TIMESTAMP, DATE '0001-01-01', -9223372036854775808),
		(2, 0, 1, NULL, NULL, 9223372036854775807), (3, '-inf', 1, NULL, NULL, 0), (4, -(0::DOUBLE), 1, NULL, NULL, 0)) t(site, zero, minus, never, ancient, wide)`, "true")
	r.exact = true
	r.expect(true,
		"SELECT count(*) FILTER (zero = 0), count(*) FILTER (zero < 0), count(*) FILTER (zero > -0.0), count(*) FILTER (zero >= 0) FROM readings",
		"SELECT site, min(zero) AS least, sum(zero) FROM readings GROUP BY 1 ORDER BY least, site")
	r.expect(false, "SELECT max(minus) FROM readings", "SELECT max(never) FROM readings", "SELECT max(ancient) FROM readings", "SELECT max(wide) FROM readings")
}

func TestParametersAreReadAsTheirLiteralsAre(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	const sql = "SELECT page, count(*) AS n FROM readings WHERE site = $1 AND ts >= $2 AND page <> $3 GROUP BY 1 ORDER BY 1 LIMIT $4"
	for _, site := range []string{"1", "4"} {
		got, taken := r.scan(sqltest.Query{SQL: sql},
			syntax.Cast(syntax.String(site), "INTEGER"), syntax.Cast(syntax.String("2024-03-0"+site), "TIMESTAMP"), syntax.String("it's"), syntax.Number("9"))
		if !taken {
			t.Fatal("it was declined")
		}
		r.compare(got, sqltest.Query{SQL: strings.NewReplacer("$1", site, "$2", "'2024-03-0"+site+"'", "$3", "'it''s'", "$4", "9").Replace(sql), Ordered: true})
	}
}

func TestStatementsShareAnOutlineOnlyIfJustTheirPlainValuesDiffer(t *testing.T) {
	for template, shared := range map[string]bool{
		"SELECT a FROM t WHERE a = -@ AND b = 'it''s @' AND c < @.5 GROUP BY 1 HAVING count(*) > @ ORDER BY 1 LIMIT @ OFFSET @":     true,
		"SELECT count(*) FILTER (WHERE a = @), CASE WHEN a ~ '@' THEN 1 END /* it's */ FROM (FROM t WHERE a = @) -- it's\n LIMIT @": true,

		"SELECT a // @ FROM t": false, "SELECT count(*) FILTER (WHERE a) + @ FROM t": false, "FROM t WHERE a /* /* */ = @ */": false, "FROM t WHERE a GROUP BY @": false, "FROM t WHERE a ORDER BY @": false,
		"FROM t WHERE a@": false, `FROM t WHERE "a @"`: false, "FROM t WHERE a = $@": false, "FROM t WHERE a = E'@'": false, "FROM t WHERE a = $$ @ $$": false,
		"FROM t WHERE a = 1e-@": false, "FROM t WHERE a = .@": false, "FROM t WHERE a = 0@": false, "FROM t WHERE a = 1_@": false,
		"FROM t WHERE a = 'x'\n'@'": false, "FROM t WHERE a /* '@' */": false, "FROM t WHERE a -- '@'": false, `FROM t WHERE a = '\@'`: false,
	} {
		one, _ := narrow.OutlineOf(strings.ReplaceAll(template, "@", "1"))
		two, _ := narrow.OutlineOf(strings.ReplaceAll(template, "@", "2"))
		if (one.Text == two.Text) != shared {
			t.Errorf("%q has the outlines %q and %q", template, one.Text, two.Text)
		}
	}
}

func TestGroupsInManyLotsAreOrderedAndLimitedTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t, "SELECT TIMESTAMP '2024-01-01' AS ts, range % 2 AS site, hash(range // 2) % 10000000 AS x, range AS y FROM range(50000)", "site = 0", "site = 1")
	const groups = "SELECT x, sum(y) AS total FROM readings GROUP BY x"
	r.expect(true, groups, groups+" ORDER BY x DESC", groups+" HAVING total > 900 ORDER BY total, x LIMIT 200 OFFSET 7")
	if got, _ := r.scan(sqltest.Query{SQL: groups + " LIMIT 5000 OFFSET 7"}); len(got.Rows) != 5000 {
		t.Errorf("got %d rows", len(got.Rows))
	}
}

func TestARangeWithAnOpenSideReachesAPieceOfInfiniteTimes(t *testing.T) {
	t.Parallel()
	r := newRig(t, "SELECT unnest(['-infinity', '2024-01-02', 'infinity']::TIMESTAMP[]) AS ts, unnest([1, 2, 3]) AS site", "site = 1", "site = 2", "site = 3")
	r.expect(false, "SELECT count(*) FROM readings WHERE ts > '2024-01-01'", "SELECT count(*) FROM readings WHERE ts < '2024-01-03'")
	r.expect(true, "SELECT count(*) FROM readings WHERE ts BETWEEN '2024-01-01' AND '2024-01-03'")
}

func TestAValueThatNoRowCanEqualDoesNotNarrowTheBoundsOfItsList(t *testing.T) {
	t.Parallel()
	r := newRig(t, "SELECT unnest(['1969-12-31', '2024-01-02']::DATE[]) AS ts, unnest([1, 2]) AS site", "site = 1", "site = 2")
	const count, noon = "SELECT count(*) FROM readings WHERE ", "TIMESTAMP '2000-01-01 12:00:00'"
	r.expect(true, count+"ts IN (TIMESTAMP '1969-12-31', "+noon+", TIMESTAMP '2024-01-02')", count+"ts = "+noon, count+"site IN (1, 1.5)", count+"site = 1.5", count+"site <> 1.5")
}

func TestABucketThatStartsAtAnUnusualTimeIsDeclined(t *testing.T) {
	t.Parallel()
	r := newRig(t, "SELECT TIMESTAMP '1999-01-01' AS ts, ts::DATE AS due, ts::TIMESTAMPTZ AS seen, 1 AS site", "true")
	for _, column := range []string{"ts", "due", "seen"} {
		r.expect(true, "SELECT time_bucket(INTERVAL 100000 DAY, "+column+") FROM readings GROUP BY 1")
		r.expect(false, "SELECT time_bucket(INTERVAL 1000000 DAY, "+column+") FROM readings GROUP BY 1")
	}
}

func TestEveryValueOfALargeGroupCounts(t *testing.T) {
	t.Parallel()
	r := newRig(t, "SELECT TIMESTAMP '2024-01-01' AS ts, range % 3 AS site, hash(range // 2) AS x, (hash(range) % 70000)::INTEGER AS y, y::VARCHAR AS z FROM range(300000)", "site = 0", "site = 1", "site = 2")
	r.exact = true
	const values = "count(DISTINCT x), count(DISTINCT z), quantile_disc(x, 0.3), quantile_cont(y, 0.77), max(z) FROM readings"
	r.expect(true, "SELECT "+values, "SELECT "+values+" WHERE z NOT LIKE '%7_'", "SELECT y < 9000, "+values+" GROUP BY 1 ORDER BY 1", "SELECT y, x // 2 > 5, "+values+" WHERE y < 9000 GROUP BY 1, 2 ORDER BY 1, 2")
}

func TestAStatementIsLeftToDuckDBWhereThatMayReadFewerSegments(t *testing.T) {
	t.Parallel()
	r := readingsRig(t, 3)
	const since = " AND ts > '2024-03-01'"
	for rest, want := range map[string]bool{
		"ts::DATE = '2024-03-02'": true, "ts::DATE = '2024-03-02'" + since: false, "site + 1 = 2": true, "site + 1 = 2 AND site = 1": false,
		"single > 3": true, "id % 2 = 0": false, "true ORDER BY ts DESC LIMIT 3": true, "true" + since + " ORDER BY ts DESC LIMIT 3": false, "true" + since + " ORDER BY ts LIMIT 3": true,
	} {
		item := map[bool]string{true: "id", false: "max(single + 1::DOUBLE)"}[strings.Contains(rest, "LIMIT")]
		if query := r.bind(sqltest.Query{SQL: "SELECT " + item + " FROM readings WHERE " + rest}); query.Parts[0].ReadsTooMuch([]string{"single"}) != want {
			t.Errorf("%s: want %t", rest, want)
		}
	}
}
