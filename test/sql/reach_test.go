package sql

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark/tidemark/internal/lab/cluster"
)

const (
	afternoon = "2024-03-02 03:00:00 PM"
	withLogs  = "WITH logs AS (SELECT '10.0.0.' || 1 AS ip, '2024-03-02T15:00:00.123456789Z' AS logged) "
)

func TestAParameterChangesOnlyTheCastsThatItReaches(t *testing.T) {
	t.Parallel()
	url := start(t, cluster.Options{Stores: 1, Routers: 1, Servers: 1}).Manifest().Gateways[0].Postgres
	for value, statements := range map[string][]string{
		"10.0.0.1": {
			"SELECT hour(logged::timestamp) FROM (FROM logs WHERE ip = $1)",
			"SELECT hour(TRY(logged::timestamp)) FROM (FROM logs WHERE ip = $1)",
			"SELECT hour(TRY_CAST(logged AS timestamp)) FROM (SELECT *, $1 AS v FROM logs)",
			"SELECT hour(logged::timestamp) FROM logs JOIN (VALUES ($1)) p(v) ON ip = v",
			"SELECT hour(logged::timestamp) FROM logs WHERE ip IN (SELECT unnest([$1]))",
			"SELECT hour(logs.logged::timestamp) FROM logs, (SELECT $1 AS logged) p",
			", e(ts) AS (SELECT timestamp '2024-03-02 15:00') SELECT hour(e.ts::time) FROM e WHERE EXISTS (SELECT $1 AS ts) GROUP BY ts::time",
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
			"SELECT hour(col0::timestamp) FROM (VALUES ($1))",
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
			"SELECT hour((l::timestamp[])[1]) FROM (SELECT [$1] AS l)",
			"SELECT hour((list_sort([strptime($1, '%Y-%m-%d %I:%M:%S %p')])::timestamp[])[1])",
		},
	} {
		for _, sql := range statements {
			send(t, url, []sent{{withLogs + sql, value, 0, "15"}, {withLogs + sql, value, pgtype.VarcharOID, "15"}})
		}
	}
	for _, oid := range []uint32{0, pgtype.TextArrayOID} {
		send(t, url, []sent{{"SELECT hour(($1::text[]::timestamp[])[1])", `{"` + afternoon + `",NULL}`, oid, "15"}})
	}
}
