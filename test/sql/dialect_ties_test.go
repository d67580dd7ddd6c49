package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/testkit"
)

var (
	tieValues = flag.Int("tie-values", 3, "how many values to try in each place that decides by a numeric")
	tieSeed   = flag.Uint64("tie-seed", 1, "chooses those statements")
)

// tiesSQL has equal fractions of operands of several sizes, which PostgreSQL cuts at different places, and unequal ones that agree to 20 places.
const tiesSQL = `SELECT id, id % 23 AS g, CASE WHEN id % 41 > 0 THEN a END AS a, b, (a * 0.01)::DECIMAL(18, 2) AS p, a / b AS f,
		CASE id % 3 WHEN 0 THEN n || '.50' WHEN 1 THEN n || '.5' ELSE n || '.500000000000000001' END AS t
	FROM (SELECT (row_number() OVER (ORDER BY hash(n, d, m), n, d, m, more))::INTEGER AS id, n, (n * m + more)::BIGINT AS a, (d * m + more)::BIGINT AS b
		FROM (VALUES (4), (-4), (0), (1), (8), (3)) x(n), (VALUES (3), (6), (7)) y(d),
			(VALUES (1, 0), (4000, 0), (3999, 0), (1100, 0), (100000000000, 0), (100000000000, 1), (100000000001, 1)) z(m, more))`

// nearTies are of a row, or of a group if they begin with an aggregate. Those with a ? may be refused.
var nearTies = []string{
	"a::numeric / b", "p / b * 100", "a::numeric / b / 1000", "a::numeric / b / 70000", "a::numeric / b * (b / 7.0) / b", "1 - a::numeric / b", "a / 1000.0 / b",
	"coalesce(p, 0) / b", "t::numeric", "t::numeric / 3", "f::numeric * 3", "sqrt(abs(a::numeric / b))", "sqrt(b * 0.01)", "(id % 5 * 0.1) ^ 2 / 3",
	"sum(a) / nullif(sum(b), 0)", "avg(a::numeric / b)", "avg(id % 4 / 1000.0)", "avg(id % 3) / 60", "max(a::numeric / b)", "min(p / b / 7)", "sum(t::numeric)",
	"stddev(id % 4)", "var_pop(id % 3 * 0.1) / avg(id % 2 + 1)", "stddev(id % 2 / 3.0)", "stddev_pop(b)", "sum(CASE WHEN id % 2 = 0 THEN p ELSE 0 END) / count(*)",
	"percentile_disc(0.5) WITHIN GROUP (ORDER BY a::numeric / b / 1000)",
	"?ln(b * 1.0) / 7", "?(ARRAY[a::numeric / b / 1000])[1]", "?(array_append(ARRAY[0.5], a::numeric / b / 1000))[2]", "?a::numeric / b / 1000 % 1", "?exp(a::numeric / b)",
}

// passes keep their operand's last digits.
var passes = []string{
	"@", "@", "abs(@)", "-(@)", "coalesce(@, 0)", "CASE WHEN @ = 0 THEN 0 ELSE @ END", "greatest(@, 0.001)", "least(@, 4 / 3.0)", "nullif(@, 0)", "nullif(@, 4 / 3.0)",
	"coalesce(@, 0) / 3", "abs(@) * 3", "@ + 1 + 2 + 3 + 4 + 5 + 6 + 7 - 28", "coalesce(@, '1.5')",
}

// deciders select only whole numbers. In each, @ is the value, KEY names its row, and ROWS is its source. s has both as columns.
var deciders = []string{
	"SELECT KEY ROWS ORDER BY @ DESC, 1",
	"SELECT KEY, rank() OVER (ORDER BY @), count(*) OVER (PARTITION BY @) ROWS ORDER BY 1",
	"SELECT KEY, @ > 4 / 3.0, @ = 16000 / 12000.0, @ >= 0.5, @ IN (1, 4 / 3.0 / 1000), @ BETWEEN 0 AND 2 / 3.0, sign(@ - 1 / 3.0)::int ROWS ORDER BY 1",
	"SELECT count(*) FROM (SELECT DISTINCT @ ROWS) d",
	"SELECT k FROM s ORDER BY v, k",
	"SELECT r FROM (SELECT v, dense_rank() OVER (ORDER BY v) AS r FROM s) d ORDER BY v DESC",
	"SELECT k FROM (SELECT * FROM s ORDER BY v DESC, k LIMIT 12) d ORDER BY k",
	"SELECT min(k), count(*) FROM s GROUP BY v ORDER BY v",
	"SELECT min(k), count(*) FROM s GROUP BY ROLLUP (abs(v), k % 2) ORDER BY 1, 2",
	"SELECT count(DISTINCT v), string_agg(k::text, ' ' ORDER BY v, k) FROM s",
	"SELECT k FROM (SELECT DISTINCT ON (v) v, k FROM s ORDER BY v, k) d ORDER BY k",
	"SELECT x.k, count(*) FROM s x JOIN s y ON x.v = y.v GROUP BY 1 ORDER BY 1",
	"SELECT k, v = (SELECT max(v) FROM s), v > (SELECT avg(v) FROM s), v IS NOT DISTINCT FROM (SELECT v FROM s WHERE k = 5) FROM s ORDER BY k",
	"SELECT k, v IN (SELECT v FROM s WHERE k % 3 = 0), v >= ALL (SELECT v FROM s WHERE k < 9 AND v IS NOT NULL) FROM s ORDER BY k",
	"SELECT k, v > lag(v) OVER w, v = lead(v, 1, 0) OVER w, v = min(v) OVER w, v < first_value(v) OVER w FROM s WINDOW w AS (ORDER BY k) ORDER BY k",
	"SELECT count(*), count(DISTINCT v) FROM (SELECT v FROM s UNION SELECT 0 UNION SELECT abs(v) FROM s) u",
	"SELECT count(*) FROM (SELECT v FROM s WHERE k % 2 = 0 INTERSECT ALL SELECT v FROM s WHERE k % 2 = 1) u",
	"SELECT count(*) FROM (SELECT v, k % 2 FROM s WHERE k < 12 EXCEPT SELECT v, k % 2 FROM s WHERE k >= 12) u",
	"SELECT k FROM (SELECT * FROM s UNION ALL SELECT -1, 4 / 3.0 UNION ALL SELECT -2, NULL ORDER BY v, k LIMIT 15) u ORDER BY k",
	"SELECT k FROM s WHERE v = (SELECT mode() WITHIN GROUP (ORDER BY v) FROM s WHERE k = 7) ORDER BY k",
	"SELECT k, floor(v * 3 - 4)::int8, ceil(v - (SELECT v FROM s WHERE k = 5))::int8, (round(v * 3.75, 1) * 10)::int8 FROM s ORDER BY k",
	"SELECT min(k) FROM s GROUP BY v ORDER BY count(*) / nullif(v, 0), 1",
	"?SELECT count(*) FROM s x JOIN s y USING (v)",
	"?SELECT count(*) FROM (SELECT v FROM s) x NATURAL JOIN (SELECT v FROM s) y",
	"?SELECT k, count(*) OVER (ORDER BY v RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) FROM s ORDER BY k",
	"?SELECT k, (v, 1) IN (SELECT v, 1 FROM s WHERE k % 3 = 0) FROM s WHERE v IS NOT NULL ORDER BY k",
	"?SELECT k, v = ANY(ARRAY(SELECT v FROM s WHERE k % 3 = 0)), array_position(ARRAY[4 / 3.0], v) FROM s ORDER BY k",
	"?SELECT cardinality(array_agg(DISTINCT v)), count(DISTINCT (v, 1)) FROM s",
	"?SELECT k FROM s ORDER BY ARRAY[v], k",
	"?SELECT count(DISTINCT d) FROM (SELECT v FROM s) d",
	"?SELECT count(DISTINCT r) FROM (SELECT (v, 1) AS r FROM s) d",
	"?SELECT k, (v * 3) % 1 > 0.5 FROM s ORDER BY k",
	"SELECT k, (SELECT count(*) FROM s y WHERE y.v < x.v) FROM s x ORDER BY k",
	"?SELECT k FROM s ORDER BY round(v, 22), k",
}

// magnified make much of a small error. One with a ? may be refused.
var magnified = []string{
	"SELECT id, round((sqrt(id * 1000000 + 1.0) - sqrt(id * 1000000.0)) * 1e9, 4) FROM ties ORDER BY 1",
	"SELECT id, round((abs(a::numeric / b) - 2 / 3.0) * 1e12, 7) FROM ties WHERE a::numeric / b BETWEEN 0.6 AND 0.7 ORDER BY 1",
	"SELECT id, round(d * 1e9, 4) FROM (SELECT id, sqrt(id * 1000000 + 1.0) - sqrt(id * 1000000.0) AS d FROM ties) s ORDER BY 1",
	"?SELECT round(exp(25.015) - exp(25.014999), 4)",
	"?SELECT round(abs(exp(25.015) - exp(25.014999)), 4)",
	"?SELECT abs(exp(25.015) - exp(25.01499)) - 730920 > 7.48568",
	"?SELECT round(abs(abs(exp(25.015) - exp(25.01499)) - 730920), 5)",
	"?SELECT round(((ARRAY[2 / 3.0])[1] - 0.666666666666) * 1e17, 2)",
	"?SELECT round(abs((ARRAY[2 / 3.0])[1] - 0.666666666666) * 1e17, 2)",
	"?SELECT round(power(1.00000000015, 100000000), 9)",
	"?SELECT exp(-800.0) > 0", "?SELECT ceil(exp(-50.0))", "?SELECT floor(-2 * exp(-50.0))", "?SELECT power(1 / 3.0, 50) > 0",
	"SELECT id, power(0.5, id) > 0, power(0.1, id) = 0, ln(id * 1.0) > 0 FROM ties ORDER BY 1", "SELECT round(power(0.3, 30) * 1e17)",
	"SELECT id, floor((1700000000999999936 + id) / 1e9), floor((-1700000001000000064 + id) / 1e9) FROM ties ORDER BY 1",
	"SELECT g, round(avg(a / 1000.0), 16), round(avg(id % 3 * 20000 / 8.0), 25), round(avg(id % 3 * 0.00001 / 4), 30), round(sum(id / 4.0) / 7, 22) FROM ties GROUP BY g ORDER BY 1",
	"SELECT g, round(avg(abs(id % 4 / 6.0))), round(avg(coalesce(a::numeric / b, 0)), 1) FROM ties GROUP BY g ORDER BY 1",
	"SELECT id FROM ties ORDER BY ln(g + 0.5) DESC, id", "SELECT g FROM ties GROUP BY g ORDER BY exp(avg(ln(id * 1.0)))",
	"?SELECT * FROM (SELECT g, exp(g * 0.1) AS v FROM ties GROUP BY g) s ORDER BY v LIMIT 0", "SELECT round(ln(g + 1.5) - 1, 2), count(*) FROM ties GROUP BY round(ln(g + 1.5) - 1, 2) ORDER BY sum(ln(id * 1.0))",
	"?SELECT id FROM ties ORDER BY exp(a::numeric / b), id",
	// Values that only seem to lie on a step, and then some that do.
	"?SELECT floor(exp(34.0))", "?SELECT floor(v * 1e14) FROM (SELECT ln(3.0) AS v) s", "?SELECT floor(power(0.999999, 0.0000000001))",
	"?SELECT round(power(0.999999, 0.0000000001) / 2)", "?SELECT ceil(log(1.001, 1.002001))",
	"SELECT id, floor(log(id::numeric(5, 1)) * 10), ceil(log(2, id::int)), floor(power(2.0, id::int % 20)), round(power(2.25, 0.5)) FROM ties ORDER BY 1",
	"SELECT id, floor(v) FROM (SELECT id, log(id::numeric(5, 1)) AS v FROM ties) s ORDER BY 1",
	// Steps of times that have more digits than PostgreSQL keeps of a quotient.
	"SELECT floor(extract(epoch FROM TIMESTAMP '9999-12-31 23:59:59') / 300), floor(extract(epoch FROM TIMESTAMP '1000-01-01') / 86400)",
	"?SELECT floor(extract(epoch FROM TIMESTAMP '9999-12-31 23:59:59.999999') / 86400)", "?SELECT floor(extract(epoch FROM TIMESTAMP '0999-12-31 23:59:59.999999') / 86400)",
	// Logarithms near 1.
	"?SELECT round(ln(1.000001) * 1e12)", "?SELECT round(ln(1 + 1 / 3e17) * 1e18)", "?SELECT round(log(1.000001, 2.0), 5)",
	"?SELECT floor((SELECT ln(1.0001)) * 1e16)",
	// The ends of a double's range.
	"?SELECT exp(-400.0) * exp(-400.0) > 0", "?SELECT exp(400.0) * exp(400.0) > exp(400.0) * exp(399.0)", "?SELECT round(ln(exp(-740.0)), 4)",
	"?SELECT stddev(exp(-400.0 - id)) > 0 FROM ties",
	// Powers of values that have an error.
	"?SELECT round(power(power(1.0000001, 1000), 1000), 11)", "?SELECT round(exp(power(1.005, 1000)) / exp(146.0), 11)",
	"?SELECT power(0.5, 100 / 3.0 * 3) > 0", "?SELECT round(exp(ln(2.0) * 100 + 1e19 - 1e19 - 60), 2)",
	"SELECT id, round(1 / (1 + exp(-(0.3 * ln(id * 1.0) - g * 0.2))), 4) FROM ties ORDER BY 1",
	// Long sums.
	"?SELECT round(sum(ln(sign(n)::int + 1.0)), 7) FROM generate_series(1, 200000) s(n)",
	"?SELECT round(abs(sum(ln(sign(n)::int + 1.0)) - 138629), 7) FROM generate_series(1, 200000) s(n)",
	"SELECT id, extract(epoch FROM interval '1 hour' * (id / 4.0))::int FROM ties ORDER BY 1",
}

func tieStatement(value, pass, decider string) (sql string, mayBeRefused bool) {
	value, rareValue := strings.CutPrefix(value, "?")
	decider, rareDecider := strings.CutPrefix(decider, "?")
	key, rows := "id", "FROM ties"
	for _, aggregate := range []string{"sum", "avg", "max", "min", "stddev", "var", "percentile"} {
		if strings.HasPrefix(value, aggregate) {
			key, rows = "g", "FROM ties GROUP BY g"
		}
	}
	if strings.Contains(decider, "FROM s") {
		decider = "WITH s AS (SELECT KEY AS k, @ AS v ROWS) " + decider
	}
	value = "(" + strings.ReplaceAll(pass, "@", "("+value+")") + ")"
	return strings.NewReplacer("@", value, "KEY", key, "ROWS", rows).Replace(decider), rareValue || rareDecider
}

func TestNearTiesAreDecidedAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	theirs := startPostgreSQL(t)
	s := sceneOn(t, cluster.Options{})
	for part := range 2 {
		s.write(fmt.Sprintf("ties/%d.parquet", part), fmt.Sprintf("FROM (%s) WHERE id %% 2 = %d", tiesSQL, part))
	}
	s.sync("ties")
	s.check("SELECT count(*) FROM ties")
	both := newTwins(t, theirs, s.postgres(), "UTC")
	testkit.Must(query(both.theirs, "CREATE TABLE ties (id int4, g int4, a int8, b int8, p numeric(18, 2), f float8, t text)"))
	for _, row := range testkit.Must(query(both.ours, "SELECT * FROM ties ORDER BY id")).rows {
		testkit.Must(query(both.theirs, "INSERT INTO ties VALUES ($1, $2, $3, $4, $5, $6, $7)", row...))
	}
	var alike, refused int
	try := func(sql string, mayBeRefused bool) {
		want, err := query(both.theirs, sql)
		if err != nil && strings.Contains(err.Error(), "out of range") {
			return
		}
		testkit.Check(err)
		switch got, err := query(both.ours, sql); {
		case err != nil && mayBeRefused && strings.Contains(err.Error(), "0A000"):
			refused++
		case err != nil:
			t.Errorf("%s\nis refused: %.300v", sql, err)
		case fmt.Sprintf("%s", got.rows) != fmt.Sprintf("%s", want.rows):
			t.Errorf("%s\ndiffers: %.300v", sql, both.compare(got, want))
		default:
			alike++
		}
	}
	for _, sql := range magnified {
		try(strings.CutPrefix(sql, "?"))
	}
	random := rand.New(rand.NewPCG(*tieSeed, 0))
	for _, decider := range deciders {
		values := random.Perm(len(nearTies))
		for i := range *tieValues {
			try(tieStatement(nearTies[values[i%len(values)]], passes[random.IntN(len(passes))], decider))
		}
	}
	t.Logf("%d are alike, and %d are refused that may be", alike, refused)
}
