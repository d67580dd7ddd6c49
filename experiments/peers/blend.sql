-- Sixty kinds of dashboard statement on the mix's table, written before the scan was widened. Each is valid in both dialects.
-- A line has a name, perhaps a time zone after @, and the SQL. Every third was not run until the work was done.
-- {where} is a tenant and a range of one to seven days, {range} only the range, and {middle} a time within it. {word} and {n} vary too.
top-pages: SELECT page, count(*) AS n, sum(ms) AS total FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
totals: SELECT count(*) AS n, avg(ms) AS mean, max(ms) AS worst FROM events WHERE {where}
traffic-by-device: SELECT date_trunc('hour', ts) AS t, device, sum(kb) AS kb FROM events WHERE {where} GROUP BY 1, 2 ORDER BY 1, 2
daily-visitors: SELECT ts::DATE AS d, count(DISTINCT visitor) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 1
visitors: SELECT count(DISTINCT visitor) AS n, count(*) AS views FROM events WHERE {where}
pages-per-country: SELECT country, count(DISTINCT page) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
p95-by-page: SELECT page, percentile_disc(0.95) WITHIN GROUP (ORDER BY ms) AS p FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
latency-bands: SELECT date_trunc('hour', ts) AS t, percentile_cont(0.5) WITHIN GROUP (ORDER BY ms) AS p50, percentile_cont(0.99) WITHIN GROUP (ORDER BY ms) AS p99 FROM events WHERE {where} GROUP BY 1 ORDER BY 1
median-size: SELECT device, percentile_cont(0.5) WITHIN GROUP (ORDER BY kb) AS m, count(*) AS n FROM events WHERE {where} AND status = 200 GROUP BY device ORDER BY device
errors-by-case: SELECT page, sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) AS errors FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
error-rate: SELECT date_trunc('hour', ts) AS t, 100.0 * count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM events WHERE {where} GROUP BY 1 ORDER BY 1
apdex: SELECT round((count(*) FILTER (WHERE ms <= 100) + count(*) FILTER (WHERE ms > 100 AND ms <= 400) / 2.0) / nullif(count(*), 0), 3) AS apdex FROM events WHERE {where}
search: SELECT page, count(*) AS n FROM events WHERE {where} AND page ILIKE '%{word}%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
search-lower: SELECT count(*) AS n FROM events WHERE {where} AND lower(referrer) LIKE '%{word}%'
not-search: SELECT referrer, count(*) AS n FROM events WHERE {where} AND referrer NOT ILIKE '%{word}%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
local-days@Europe/Berlin: SELECT date_trunc('day', ts::TIMESTAMPTZ) AS d, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 1
days-at-zone: SELECT date_trunc('day', ts AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York') AS d, sum(cents) AS cents FROM events WHERE {where} GROUP BY 1 ORDER BY 1
weeks@Asia/Kolkata: SELECT date_trunc('week', ts) AS w, count(*) AS n, count(cents) AS sales FROM events WHERE {where} GROUP BY 1 ORDER BY 1
latest: SELECT ts, page, status, ms FROM events WHERE {where} ORDER BY ts DESC, page, status, ms LIMIT 20
slowest: SELECT ms, page, country FROM events WHERE {where} ORDER BY ms DESC, page, country LIMIT 10
latest-errors: SELECT * FROM events WHERE {where} AND status >= 500 ORDER BY ts DESC, visitor, ms LIMIT 50
by-region: SELECT region, count(*) AS n FROM events JOIN countries USING (country) WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1
one-region: SELECT e.device, sum(e.kb) AS kb FROM events e JOIN countries c ON c.country = e.country WHERE {where} AND c.region = 'r1' GROUP BY 1 ORDER BY 1
region-visitors: SELECT c.region, count(DISTINCT e.visitor) AS n FROM events e LEFT JOIN countries c ON e.country = c.country WHERE {where} GROUP BY c.region ORDER BY n DESC, c.region
busy-pages: SELECT page, count(*) AS n FROM events WHERE {where} GROUP BY 1 HAVING count(*) > {n} ORDER BY 2 DESC, 1 LIMIT 20
slow-pages: SELECT page, round(avg(ms), 1) AS mean FROM events WHERE {where} GROUP BY 1 HAVING count(*) >= {n} ORDER BY 2 DESC, 1 LIMIT 10
failing-pages: SELECT page, count(*) AS n FROM events WHERE {where} GROUP BY page HAVING count(*) FILTER (WHERE status >= 500) * 100 > count(*) ORDER BY n DESC, page LIMIT 10
revenue-per-view: SELECT country, sum(cents)::FLOAT8 / count(*) AS each FROM events WHERE {where} GROUP BY 1 ORDER BY 1
conversion: SELECT device, round(100.0 * count(cents) / count(*), 2) AS rate FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1
views-per-visitor: SELECT ts::DATE AS d, count(*)::FLOAT8 / count(DISTINCT visitor) AS depth FROM events WHERE {where} GROUP BY 1 ORDER BY 1
referrers: SELECT coalesce(referrer, 'direct') AS source, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
revenue: SELECT coalesce(sum(cents), 0) / 100.0 AS dollars FROM events WHERE {where}
filled-revenue: SELECT device, avg(coalesce(cents, 0)) AS mean FROM events WHERE {where} GROUP BY 1 ORDER BY 1
chosen-statuses: SELECT status, count(*) AS n FROM events WHERE {where} AND status IN (404, 500, 503, {n}) GROUP BY 1 ORDER BY 1
other-statuses: SELECT country, count(*) AS n FROM events WHERE {where} AND status NOT IN (200, 304) AND referrer IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
few-tenants: SELECT tenant, count(*) AS n, max(ts) AS seen FROM events WHERE {range} AND tenant IN ({n}, 70, 80, 90) GROUP BY 1 ORDER BY 1
three-keys: SELECT country, device, status, count(*) AS n FROM events WHERE {where} GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 25
heat-map: SELECT extract(dow FROM ts) AS d, extract(hour FROM ts) AS h, count(*) AS n FROM events WHERE {where} GROUP BY 1, 2 ORDER BY 1, 2
status-classes: SELECT status - status % 100 AS class, device, count(*) AS n FROM events WHERE {where} GROUP BY 1, 2 ORDER BY 1, 2
order-by-product: SELECT page, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY count(*) * max(ms) DESC, 1 LIMIT 10
order-by-hidden: SELECT country FROM events WHERE {where} GROUP BY 1 ORDER BY sum(kb) DESC, 1 LIMIT 10
order-by-spread: SELECT page, min(ms) AS least, max(ms) AS most FROM events WHERE {where} GROUP BY page ORDER BY max(ms) - min(ms) DESC, page LIMIT 10
histogram: SELECT floor(ms / 50.0) * 50 AS bin, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 1
speed-classes: SELECT CASE WHEN ms < 100 THEN 'fast' WHEN ms < 500 THEN 'fair' ELSE 'slow' END AS speed, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 1
new-or-referred: SELECT referrer IS NULL AS direct, count(*) AS n, sum(cents) AS cents FROM events WHERE {where} GROUP BY 1 ORDER BY 1
epoch-buckets: SELECT floor(extract(epoch FROM ts) / 900) * 900 AS t, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 1
dropdown: SELECT DISTINCT country FROM events WHERE {where} ORDER BY 1
sections: SELECT split_part(page, '/', 2) AS section, count(*) AS n FROM events WHERE {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
against-before: SELECT count(*) FILTER (WHERE ts >= {middle}) AS now, count(*) FILTER (WHERE ts < {middle}) AS before FROM events WHERE {where}
share-of-total: SELECT device, round(100.0 * count(*) / sum(count(*)) OVER (), 1) AS share FROM events WHERE {where} GROUP BY 1 ORDER BY 1
running-total: SELECT ts::DATE AS d, sum(sum(cents)) OVER (ORDER BY ts::DATE) AS cents FROM events WHERE {where} GROUP BY 1 ORDER BY 1
throughput: SELECT country, sum(kb * 1024.0) / sum(ms) AS speed FROM events WHERE {where} GROUP BY 1 ORDER BY 1
bounce-rate: SELECT count(*) FILTER (WHERE n = 1) AS bounced, count(*) AS visitors FROM (SELECT visitor, count(*) AS n FROM events WHERE {where} GROUP BY 1) v
top-of-each: WITH c AS (SELECT device, page, count(*) AS n FROM events WHERE {where} GROUP BY 1, 2) SELECT device, page, n FROM (SELECT *, row_number() OVER (PARTITION BY device ORDER BY n DESC, page) AS place FROM c) r WHERE place <= 3 ORDER BY 1, 3 DESC, 2
deviation: SELECT device, stddev(ms) AS spread FROM events WHERE {where} GROUP BY 1 ORDER BY 1
with-totals: SELECT country, device, count(*) AS n FROM events WHERE {where} GROUP BY ROLLUP (country, device) ORDER BY 1, 2
buyers: SELECT count(DISTINCT CASE WHEN cents > 0 THEN visitor END) AS buyers, count(DISTINCT visitor) AS visitors FROM events WHERE {where}
by-pattern: SELECT count(*) AS n FROM events WHERE {where} AND page ~ '[0-9]7$'
top-tenants: SELECT tenant, count(*) AS n, avg(ms) AS mean FROM events WHERE {range} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
buyers-pages: SELECT page, count(*) AS n FROM events WHERE {where} AND visitor IN (SELECT visitor FROM events WHERE {where} AND cents > 0) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
