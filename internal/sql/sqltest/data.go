// Package sqltest makes tables and queries, and compares an answer with that of one plain DuckDB.
package sqltest

import "fmt"

// Tables returns a SELECT for each table that generated queries read. "events" has the given number of rows, with the time
// "ts" and the key "tenant". "tenants" is small, lacks some of those keys, and has some twice.
func Tables(seed uint64, rows int) map[string]string {
	below, orNull := draws(seed)
	return map[string]string{
		"events": `SELECT 9007199254740993 + i * 1000003 AS id, ` +
			orNull(`TIMESTAMP '2024-03-06' + to_hours(`+below(240)+`) + to_microseconds([0, 0, -1, 1, 999, 1234567891][1 + `+below(6)+`])`) + ` AS ts, ` +
			orNull(`TIMESTAMPTZ '2024-10-25 00:00:00+00' + to_minutes(`+below(15000)+`)`) + ` AS seen, ` +
			orNull(`'t' || `+below(8)) + ` AS tenant, ` +
			orNull(`['/a', '/A', '/b', '/é', '/É', '/e', '/日本', '', 'it''s', '/a/rather/long/path', '/Z'][1 + `+below(11)+`]`) + ` AS page, ` +
			orNull(`(`+below(300)+` - 40)::INTEGER`) + ` AS ms, ` +
			orNull(`((`+below(100000)+` - 500) / 100)::DECIMAL(12, 2)`) + ` AS price, ` +
			orNull(`coalesce(['nan', 'inf', '-inf'][1 + `+below(150)+`]::DOUBLE, `+below(1000)+` / 7)`) + ` AS score, ` +
			orNull(`18446744073709551615::UBIGINT - `+below(50)+`::UBIGINT`) + ` AS visitor, ` +
			orNull(`to_days(`+below(12)+`) + to_seconds(`+below(9000)+`)`) + ` AS stay, ` +
			orNull(below(3)+` > 0`) + ` AS ok, ` +
			orNull(`['x', 'y', NULL, 'z'][1 : `+below(5)+`]`) + ` AS tags, ` +
			orNull(`{'os': 'os' || `+below(3)+`, 'width': `+below(5)+`}`) + ` AS device ` +
			fmt.Sprintf(`FROM range(%d) r(i)`, rows),
		"tenants": `SELECT i AS number, ` + orNull(`'t' || (2 + i % 8)`) + ` AS tenant, ` + orNull(`['north', 'süd', 'east'][1 + `+below(3)+`]`) + ` AS region, ` +
			below(200) + ` AS budget FROM range(10) r(i)`,
	}
}

// draws returns makers of SQL, for a number that is drawn afresh for each row i, and for a value that is sometimes NULL.
func draws(seed uint64) (below func(n int) string, orNull func(value string) string) {
	drawn := 0
	below = func(n int) string {
		drawn++
		return fmt.Sprintf("(md5_number_lower(concat_ws(' ', i, %d, %d)) %% %d)::BIGINT", seed, drawn, n)
	}
	return below, func(value string) string { return fmt.Sprintf("CASE WHEN %s > 0 THEN %s END", below(12), value) }
}
