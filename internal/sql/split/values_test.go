package split_test

import "testing"

func TestTheRowsThatDistinctAddsChangeNoOtherAggregate(t *testing.T) {
	const all = `SELECT count(DISTINCT id), count(DISTINCT tags), count(DISTINCT device), count(DISTINCT score), sum(DISTINCT ms) FILTER (ok), quantile_cont(DISTINCT ms, 0.3),
		count(*), count(ms), count_if(ok), sum(price), avg(ms), avg(stay), min(page), max(tags), bool_and(ok), bool_or(ok), bit_and(id), bit_or(id), bit_xor(id),
		any_value(id > 0), stddev(ms), var_pop(ms), corr(ms, price), covar_samp(ms, price), arg_min(page, id), median(ms), approx_count_distinct(page) FROM events`
	cornersRig(t).checkAll(
		all, all+" WHERE ms > 1000",
		"SELECT count(DISTINCT zero), count(DISTINCT point), count(DISTINCT i), count(*) FROM odd",
		"SELECT count(DISTINCT ms) AS ms, count(DISTINCT page) AS n, sum(count(DISTINCT ms)) OVER () FROM events HAVING n > 1 ORDER BY max(DISTINCT id)",
		"SELECT count(DISTINCT ms), count(*) FROM events GROUP BY GROUPING SETS ((), ())",
	)
}
