package mix

// Class says what a kind of query asks of an engine.
type Class string

// The classes.
const (
	Plain  Class = "plain"  // Filters with grouped counts, sums, minima and maxima.
	Rare   Class = "rare"   // The same, with a filter that under one row in 100 passes. An index would suit it.
	DuckDB Class = "duckdb" // Anything else, which the scan at first left to DuckDB. A fifth of the kinds, and a tenth of the queries.
)

// Kind is a statement, and beside it the same question for Data.Answer.
type Kind struct {
	Name   string
	Class  Class
	Weight int // Of 100 queries.

	sql   string
	spans []int64 // A query's range is as long as one of these.
	keep  condition
	by    []dimension
	show  []measure
	then  func(Answer) Answer
}

type condition func(*row, *Query) bool

func bought(r *row, _ *Query) bool { return r.cents > 0 }
func failed(r *row, _ *Query) bool { return r.status >= 500 }
func onPage(r *row, q *Query) bool { return r.page == q.page }

var (
	live  = []int64{30 * minute, hour, 3 * hour}
	daily = []int64{day, day, 2 * day}
	long  = []int64{7 * day, 7 * day, 14 * day, 28 * day}
	short = []int64{hour, day, day, day, 7 * day}
	usual = []int64{hour, hour, day, day, day, day, 7 * day, 7 * day, 7 * day, 28 * day}
)

// Kinds is the whole mix.
var Kinds = []*Kind{
	// The panels of a first page.
	{
		Name: "views", Class: Plain, Weight: 6, spans: usual,
		sql:  "SELECT count(*) AS views {scope}",
		show: []measure{count},
	},
	{
		Name: "totals", Class: Plain, Weight: 6, spans: usual,
		sql:  "SELECT count(*) AS views, sum(ms) AS total_ms, sum(kb) AS total_kb {scope}",
		show: []measure{count, sum(ms), sum(kb)},
	},
	{
		Name: "views-by-minute", Class: Plain, Weight: 5, spans: live,
		sql: "SELECT date_trunc('minute', ts) AS t, count(*) AS views {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{every(minute)}, show: []measure{count},
	},
	{
		Name: "views-by-hour", Class: Plain, Weight: 7, spans: daily,
		sql: "SELECT date_trunc('hour', ts) AS t, count(*) AS views {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{every(hour)}, show: []measure{count},
	},
	{
		Name: "views-by-day", Class: Plain, Weight: 5, spans: long,
		sql: "SELECT date_trunc('day', ts) AS t, count(*) AS views, sum(kb) AS total_kb {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{every(day)}, show: []measure{count, sum(kb)},
	},
	{
		Name: "top-pages", Class: Plain, Weight: 8, spans: usual,
		sql: "SELECT page, count(*) AS views, sum(ms) AS total_ms {scope} GROUP BY page ORDER BY views DESC, page LIMIT 10",
		by:  []dimension{byPage}, show: []measure{count, sum(ms)}, then: top(10, 1),
	},
	{
		Name: "top-countries", Class: Plain, Weight: 5, spans: usual,
		sql: "SELECT country, count(*) AS views {scope} GROUP BY country ORDER BY views DESC, country LIMIT 10",
		by:  []dimension{byCountry}, show: []measure{count}, then: top(10, 1),
	},
	{
		Name: "top-referrers", Class: Plain, Weight: 5, spans: usual,
		sql:  "SELECT referrer, count(*) AS views {scope} AND referrer IS NOT NULL GROUP BY referrer ORDER BY views DESC, referrer LIMIT 10",
		keep: func(r *row, _ *Query) bool { return r.referrer != noReferrer },
		by:   []dimension{byReferrer}, show: []measure{count}, then: top(10, 1),
	},
	{
		Name: "devices", Class: Plain, Weight: 4, spans: usual,
		sql: "SELECT device, count(*) AS views {scope} GROUP BY device ORDER BY device",
		by:  []dimension{byDevice}, show: []measure{count},
	},
	{
		Name: "statuses", Class: Plain, Weight: 3, spans: usual,
		sql: "SELECT status, count(*) AS views {scope} GROUP BY status ORDER BY status",
		by:  []dimension{byStatus}, show: []measure{count},
	},
	{
		Name: "revenue", Class: Plain, Weight: 4, spans: usual,
		sql:  "SELECT count(cents) AS orders, sum(cents) AS revenue, max(cents) AS largest {scope}",
		show: []measure{only(bought, count), only(bought, sum(cents)), only(bought, greatest(cents))},
	},
	{
		Name: "last-seen", Class: Plain, Weight: 2, spans: usual,
		sql:  "SELECT min(ts) AS first_seen, max(ts) AS last_seen {scope}",
		show: []measure{firstSeen, lastSeen},
	},
	{
		Name: "error-rate-by-hour", Class: Plain, Weight: 3, spans: daily,
		sql: "SELECT date_trunc('hour', ts) AS t, count(*) AS views, count(*) FILTER (WHERE status >= 500) AS errors {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{every(hour)}, show: []measure{count, only(failed, count)},
	},
	{
		Name: "latency-by-hour", Class: Plain, Weight: 3, spans: daily,
		sql: "SELECT date_trunc('hour', ts) AS t, min(ms) AS fastest, max(ms) AS slowest, sum(ms) AS total_ms, count(*) AS views {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{every(hour)}, show: []measure{least(ms), greatest(ms), sum(ms), count},
	},

	// What a click on one of those opens.
	{
		Name: "page-by-hour", Class: Plain, Weight: 3, spans: daily,
		sql:  "SELECT date_trunc('hour', ts) AS t, count(*) AS views {scope} AND page = {page} GROUP BY 1 ORDER BY 1",
		keep: onPage,
		by:   []dimension{every(hour)}, show: []measure{count},
	},
	{
		Name: "page-referrers", Class: Plain, Weight: 2, spans: usual,
		sql:  "SELECT referrer, count(*) AS views {scope} AND page = {page} GROUP BY referrer ORDER BY views DESC, referrer LIMIT 20",
		keep: onPage,
		by:   []dimension{byReferrer}, show: []measure{count}, then: top(20, 1),
	},
	{
		Name: "country-pages", Class: Plain, Weight: 2, spans: usual,
		sql:  "SELECT page, count(*) AS views {scope} AND country = {country} GROUP BY page ORDER BY views DESC, page LIMIT 10",
		keep: func(r *row, q *Query) bool { return r.country == q.country },
		by:   []dimension{byPage}, show: []measure{count}, then: top(10, 1),
	},
	{
		Name: "countries-by-device", Class: Plain, Weight: 2, spans: usual,
		sql: "SELECT country, device, count(*) AS views {scope} GROUP BY country, device ORDER BY country, device",
		by:  []dimension{byCountry, byDevice}, show: []measure{count},
	},
	{
		Name: "devices-by-day", Class: Plain, Weight: 2, spans: long,
		sql: "SELECT date_trunc('day', ts) AS t, device, count(*) AS views {scope} GROUP BY 1, 2 ORDER BY 1, 2",
		by:  []dimension{every(day), byDevice}, show: []measure{count},
	},
	{
		Name: "handheld-pages", Class: Plain, Weight: 1, spans: usual,
		sql:  "SELECT page, sum(kb) AS total_kb {scope} AND device IN ('mobile', 'tablet') GROUP BY page ORDER BY total_kb DESC, page LIMIT 10",
		keep: func(r *row, _ *Query) bool { return devices[r.device] != "desktop" },
		by:   []dimension{byPage}, show: []measure{sum(kb)}, then: top(10, 1),
	},
	{
		Name: "direct-pages", Class: Plain, Weight: 1, spans: usual,
		sql:  "SELECT page, count(*) AS views {scope} AND referrer IS NULL AND status <> 404 GROUP BY page ORDER BY views DESC, page LIMIT 10",
		keep: func(r *row, _ *Query) bool { return r.referrer == noReferrer && r.status != 404 },
		by:   []dimension{byPage}, show: []measure{count}, then: top(10, 1),
	},
	{
		Name: "broken-links", Class: Plain, Weight: 2, spans: usual,
		sql:  "SELECT page, status, count(*) AS views {scope} AND status BETWEEN 400 AND 499 GROUP BY page, status ORDER BY views DESC, page, status LIMIT 20",
		keep: func(r *row, _ *Query) bool { return r.status/100 == 4 },
		by:   []dimension{byPage, byStatus}, show: []measure{count}, then: top(20, 2),
	},
	{
		Name: "revenue-by-day", Class: Plain, Weight: 2, spans: long,
		sql:  "SELECT date_trunc('day', ts) AS t, count(*) AS orders, sum(cents) AS revenue {scope} AND cents > 0 GROUP BY 1 ORDER BY 1",
		keep: bought,
		by:   []dimension{every(day)}, show: []measure{count, sum(cents)},
	},
	{
		Name: "revenue-by-referrer", Class: Plain, Weight: 2, spans: usual,
		sql:  "SELECT referrer, sum(cents) AS revenue {scope} AND cents IS NOT NULL GROUP BY referrer ORDER BY revenue DESC, referrer LIMIT 10",
		keep: bought,
		by:   []dimension{byReferrer}, show: []measure{sum(cents)}, then: top(10, 1),
	},

	// Rare filters.
	{
		Name: "failing-pages", Class: Rare, Weight: 2, spans: usual,
		sql:  "SELECT page, count(*) AS errors, max(ts) AS last_seen {scope} AND status >= 500 GROUP BY page ORDER BY errors DESC, page LIMIT 10",
		keep: failed,
		by:   []dimension{byPage}, show: []measure{count, lastSeen}, then: top(10, 1),
	},
	{
		Name: "slow-pages", Class: Rare, Weight: 1, spans: usual,
		sql:  "SELECT page, max(ms) AS slowest, count(*) AS views {scope} AND ms > 2000 GROUP BY page ORDER BY slowest DESC, page LIMIT 10",
		keep: func(r *row, _ *Query) bool { return r.ms > 2000 },
		by:   []dimension{byPage}, show: []measure{greatest(ms), count}, then: top(10, 1),
	},
	{
		Name: "one-audience", Class: Rare, Weight: 1, spans: usual,
		sql: "SELECT count(*) AS views, sum(ms) AS total_ms {scope} AND page = {page} AND country = {country} AND device = 'tablet'",
		keep: func(r *row, q *Query) bool {
			return onPage(r, q) && r.country == q.country && devices[r.device] == "tablet"
		},
		show: []measure{count, sum(ms)},
	},
	{
		Name: "one-visitor", Class: Rare, Weight: 1, spans: long,
		sql:  "SELECT page, count(*) AS views, min(ts) AS first_seen {scope} AND visitor = {visitor} GROUP BY page ORDER BY page",
		keep: func(r *row, q *Query) bool { return r.visitor == q.visitor },
		by:   []dimension{byPage}, show: []measure{count, firstSeen},
	},

	// More than filters with grouped counts, sums, minima and maxima.
	{
		Name: "visitors", Class: DuckDB, Weight: 3, spans: short,
		sql:  "SELECT count(DISTINCT visitor) AS visitors {scope}",
		show: []measure{visitors},
	},
	{
		Name: "latency-percentiles", Class: DuckDB, Weight: 2, spans: short,
		sql: "SELECT device, quantile_disc(ms, 0.5) AS p50, quantile_disc(ms, 0.95) AS p95 {scope} GROUP BY device ORDER BY device",
		by:  []dimension{byDevice}, show: []measure{percentile(ms, 50), percentile(ms, 95)},
	},
	{
		Name: "latency-spread", Class: DuckDB, Weight: 1, spans: usual,
		sql: "SELECT country, avg(ms) AS mean, stddev_pop(ms) AS spread {scope} GROUP BY country ORDER BY country",
		by:  []dimension{byCountry}, show: []measure{over(ms, mean), over(ms, deviation)},
	},
	{
		Name: "sections", Class: DuckDB, Weight: 1, spans: usual,
		sql: "SELECT split_part(page, '/', 2) AS section, count(*) AS views {scope} GROUP BY 1 ORDER BY 1",
		by:  []dimension{bySection}, show: []measure{count},
	},
	{
		Name: "busy-hours", Class: DuckDB, Weight: 1, spans: long,
		sql: "SELECT dayofweek(ts) AS d, hour(ts) AS h, count(*) AS views {scope} GROUP BY 1, 2 ORDER BY 1, 2",
		by:  []dimension{byWeekday, byClock}, show: []measure{count},
	},
	{
		Name: "revenue-so-far", Class: DuckDB, Weight: 1, spans: long,
		sql:  "SELECT t, sum(revenue) OVER (ORDER BY t) AS so_far FROM (SELECT date_trunc('day', ts) AS t, sum(cents) AS revenue {scope} AND cents > 0 GROUP BY 1) ORDER BY t",
		keep: bought,
		by:   []dimension{every(day)}, show: []measure{sum(cents)}, then: running,
	},
	{
		Name: "latest-errors", Class: DuckDB, Weight: 1, spans: short,
		sql:  "SELECT DISTINCT ts, page {scope} AND status >= 500 ORDER BY ts DESC, page DESC LIMIT 50",
		keep: failed,
		by:   []dimension{every(1), byPage}, then: newest(50),
	},
}
