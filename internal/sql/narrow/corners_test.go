package narrow_test

import (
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
		"count(DISTINCT site) FROM readings", "sum(level ORDER BY id) FROM readings", "sum(count(*)) OVER () FROM readings", "max(id, 3) FROM readings",
		"min(page) FROM readings", "sum(single) FROM readings", "sum(ok) FROM readings", "avg(ts) FROM readings", "count(*) + 1 FROM readings", "id FROM readings",
		"DISTINCT count(*) FROM readings GROUP BY id", "level FROM readings GROUP BY 1", "site FROM readings GROUP BY ROLLUP (site)",
		"site FROM readings GROUP BY GROUPING SETS (site, site)", "count(*) FROM readings r(site) WHERE site = 1", "count(*) FROM readings USING SAMPLE 5",
		"count(*) FROM readings, readings b", "count(*) FROM other.readings", "count(*) FROM readings LIMIT 50%", "count(*) FROM readings LIMIT -1",
		"count(*) FROM readings WHERE page = '/A' COLLATE nocase", "count(*) FROM readings WHERE page ILIKE '/a'", "count(*) FROM readings WHERE page LIKE '/a!%' ESCAPE '!'",
		"count(*) FROM readings WHERE tiny = '128'", "count(*) FROM readings WHERE id = TRY_CAST('3' AS INTEGER)", "count(*) FROM readings WHERE id = $1",
		"count(*) FROM readings WHERE ts < '2024-03-01 00:00:00.6'::TIMESTAMP(0)", "site AS current_date FROM readings WHERE due < current_date GROUP BY 1",
		"page FROM readings GROUP BY 1 ORDER BY page COLLATE nocase", "site, sum(id) AS id FROM readings GROUP BY 1 HAVING sum(id) > 3",
	} {
		r.expect(false, "SELECT "+rest)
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
		"SELECT a FROM t WHERE a = -@ AND b = 'it''s @' AND c < @.5 GROUP BY 1 HAVING count(*) > @ ORDER BY 1 LIMIT @ OFFSET @": true,

		"SELECT a // @ FROM t": false, "SELECT count(*) FILTER (WHERE a = @) FROM t": false, "FROM t WHERE a GROUP BY @": false, "FROM t WHERE a ORDER BY @": false,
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
