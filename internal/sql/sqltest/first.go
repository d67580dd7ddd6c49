package sqltest

import (
	"math/rand/v2"
	"strings"
)

// GenerateFirst returns a query of [Tables] for the newest or oldest rows, often with conditions by which segments can be skipped.
func GenerateFirst(random *rand.Rand) Query {
	g := &generator{Rand: random, grammar: grammar, joined: random.IntN(4) == 0}
	from, ties := " FROM events e", ", id"
	if g.joined {
		from, ties = " FROM <join>", ", id, number"
	}
	sql := g.pick("SELECT e.*", "SELECT id, <value> AS a", "SELECT ts, id", "SELECT <value> AS ts") + g.pick(from) + g.pick(" WHERE <where>", " WHERE true") + g.pick(
		"", "", " AND ms <compare> <n>", " AND ms BETWEEN <n> AND 200", " AND score <compare> <n>", " AND price <compare> 500.25", " AND page <compare> '/b'",
		" AND page IN ('/é', '')", " AND seen <compare> '2024-10-27 02:30'", " AND id <compare> 9007199554741893", " AND visitor <compare> 18446744073709551600",
	)
	sql += g.pick(" ORDER BY ts", " ORDER BY e.ts") + g.pick("", " DESC", " <direction>") + ties + g.pick(" LIMIT <n>", " LIMIT 10", " LIMIT 5 OFFSET <n>")
	return Query{SQL: strings.ReplaceAll(sql, "recent", "events"), Zone: g.pick("<zone>"), Ordered: true}
}
