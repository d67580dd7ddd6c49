package sqltest

// These queries are mostly narrow. Their aliases, columns and tables share names, and every clause uses those.

import "math/rand/v2"

// Namesakes is a SELECT for a table "readings". It shares three columns' names with [Sites], and one column has that table's name.
const Namesakes = `SELECT TIMESTAMP '2024-03-01' + to_hours(i) AS ts, [0, 1, 2, 3, 4, 4, 9][1 + i % 7]::BIGINT AS site, i * i % 5 AS rank,
	['north', 'west', NULL][1 + i % 3] AS region, i // 9 AS sites, (i % 4)::BIGINT AS n FROM range(60) r(i)`

var namesakes = map[string][]string{
	"name":   {"site", "site", "SITE", "rank", "n", "sites", "r", "s"},
	"column": {"site", "site", "r.site", "r.site", "r.rank", "r.n", "n", "sites", "<name>"},
	"either": {"<column>", "<column>", "s.site", "s.site", "s.rank"},
	"alias":  {" ", " ", "AS <name>"},
	"total":  {"count(*)", "count(*)", "sum(<column>)", "max(<column>)", "count(DISTINCT <column>)", "count(*) FILTER (WHERE <name> > 1)"},
	"window": {"count(*) OVER ()", "count(*) OVER (PARTITION BY <name>)", "rank() OVER (ORDER BY <name>)", "sum(<name>) OVER ()"},
	"late":   {"<name>", "<name>", "<name>", "<column>", "-<name>", "<total>", "<name> + <total>", "<window>"},
	"shown": {
		"<total>", "<total>", "<total>", "<total>", "<total> + <name>", "<window>", "coalesce(<name>, -1)",
		"to_json(struct_pack(<name>, k := <total>))", "struct_pack(count(*))::VARCHAR", "to_json(union_value(<name>))",
	},
	"where":   {" ", " ", " ", "WHERE <name> > 0", "WHERE <column> <> 1"},
	"having":  {" ", " ", " ", " ", "HAVING <name> > 1", "HAVING <total> > 3", "QUALIFY <window> > 1"},
	"qualify": {" ", "QUALIFY <window> > 1", "QUALIFY <window> = 1"},
	"way":     {" ", "DESC", "NULLS FIRST"},
	"limit":   {" ", " ", "LIMIT 3"},
	"join": {
		"readings r JOIN sites s USING (site)", "readings r LEFT JOIN sites s USING (site)", "readings r LEFT JOIN sites s USING (site)",
		"readings r LEFT JOIN sites s USING (rank)", "readings r LEFT JOIN sites s ON r.n = s.site",
	},
	"groups": {"1", "1", "ALL", "1, <name>", "<name>"},
	"select": {
		"SELECT <column> <alias>, <shown> <alias> FROM readings r <where> GROUP BY <groups> <having> ORDER BY <late> <way>, 1, 2 <limit>",
		"SELECT <either> <alias>, <either> <alias>, <shown> <alias> FROM <join> <where> GROUP BY 1, 2 <having> ORDER BY <late> <way>, 1, 2, 3 <limit>",
		"SELECT <either> <alias>, <total> <alias> FROM <join> <where> GROUP BY 1, <column> ORDER BY <name> <way>, 1, 2 <limit>",
		"SELECT DISTINCT <column> <alias> FROM readings r <where> <qualify> ORDER BY 1",
		"SELECT <column> <alias>, <column> <alias> FROM readings r <where> ORDER BY <name> <way>, 1, 2 LIMIT 20",
		"SELECT <name>, count(*) FROM (SELECT <either> <alias>, <total> AS <name> FROM <join> GROUP BY 1) r GROUP BY 1 ORDER BY 1, 2",
	},
}

// Namesake returns a query of [Namesakes] and [Sites], with one right order. Many are not valid SQL.
func Namesake(random *rand.Rand) Query {
	return Query{SQL: (&generator{Rand: random, grammar: namesakes}).pick("<select>"), Ordered: true}
}
