package sqltest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Query has one right answer, up to the rounding of floats, and the order of its rows unless it is Ordered.
type Query struct {
	SQL, Zone string
	Ordered   bool
}

// grammar gives the choices for each <name>. Those before a "" name nothing recursive, and are the only ones at depth.
var grammar = map[string][]string{
	"int": {
		"ms", "e.ms", "device.width", "length(page)", "hour(ts)", "(id % 7)", "len(tags)", "day(seen)", "",
		"(<int> + <int>)", "(<int> * <n>)", "(<int> // 50)", "(<int> % 5)", "coalesce(<int>, -1)", "CASE WHEN <test> THEN <int> ELSE <n> END", "abs(<int>)", "nullif(<int>, 2)",
	},
	"exact":  {"<int>", "<int>", "price", "id", "visitor", "(price * <int>)"},
	"number": {"<exact>", "<exact>", "score", "(score * <n>)"},
	"text": {
		"page", "e.page", "e.tenant", "e.device.os", "tags[1]", "<joined>", "<joined>", "",
		"lower(<text>)", "(<text> || '·')", "left(<text>, 2)", "coalesce(<text>, 'none')", "strftime(<time>, '%a %H')", "CASE WHEN <test> THEN 'yes' ELSE <text> END",
	},
	"time": {
		"ts", "seen", "ts::DATE", "seen::DATE", "date_trunc('<unit>', ts)", "date_trunc('<unit>', seen)", "time_bucket(INTERVAL '6 hours', ts)",
		"(seen AT TIME ZONE '<zone>')::DATE", "(ts AT TIME ZONE '<zone>')",
	},
	"value": {"<int>", "<int>", "<text>", "<text>", "<text>", "<time>", "<time>", "<number>", "ok", "stay", "tags", "device", "list_transform(tags, lambda x: x || page)"},
	"test": {
		"ok", "<int> <compare> <n>", "ts <compare> <instant>", "<instant> <compare> e.ts", "ts BETWEEN <instant> AND <instant>", "ts IN (<instant>, <instant>)",
		"ts::DATE = DATE '<day>'", "e.tenant = 't<digit>'", "e.tenant IN ('t<digit>', 't<digit>')", "e.tenant != 't<digit>'", "e.tenant = 'T<digit>' COLLATE nocase",
		"page LIKE '/a%'", "page COLLATE noaccent = '/e'", "score <compare> <n>", "price <compare> 500.25", "id > 9007199454740993", "stay < INTERVAL 5 DAY", "ts < now() - INTERVAL 1 DAY", "",
		"(<test> AND <test>)", "(<test> AND <test>)", "(<test> OR <test>)", "(NOT <test>)", "<value> IS NULL", "<value> IS NOT NULL",
	},
	"where": {
		"<test>", "<test>", "<test>", "<test> AND <test>", "<test> AND <test>", "true", "true", "true",
		"ms > (SELECT avg(ms) FROM events)", "e.tenant IN (SELECT tenant FROM tenants WHERE budget > <n>)",
		"NOT EXISTS (SELECT 1 FROM tenants x WHERE x.tenant = e.tenant AND x.budget > ms)", "ms = (SELECT max(ms) FROM events x WHERE x.page = e.page) AND <test>",
	},
	"instant": {
		"'<day>'", "'<day> 0<digit>:00:00'", "TIMESTAMP '<day> 0<digit>:00:00.000001'", "DATE '<day>'", "TIMESTAMPTZ '<day> 0<digit>:00:00+00'",
		"TIMESTAMP '<day>' - INTERVAL <n> HOUR", "TIMESTAMP_NS '<day> 01:00:00.0000005'",
	},
	"counted": {
		"count(*)", "count(*)", "count(<value>)", "count(DISTINCT <value>)", "sum(<exact>)", "sum(DISTINCT <int>)", "max(<int>)", "approx_count_distinct(<value>)", "count_if(<test>)",
	},
	"call": {
		"<counted>", "<counted>", "<counted>", "sum(<number>)", "avg(<number>)", "avg(DISTINCT <int>)", "min(<value>)", "max(<value>)", "median(<exact>)", "avg(stay)",
		"quantile_cont(<int>, 0.<digit>)", "quantile_disc(<value>, 0.95)", "quantile_disc(<exact>, [0.25, 0.75])", "percentile_cont(0.9) WITHIN GROUP (ORDER BY <int> <direction>)",
		"stddev(<int>)", "var_pop(price)", "bool_or(<test>)", "bit_xor(id)", "arg_max(<text>, id)", "string_agg(DISTINCT page, ',' ORDER BY page)", "max(<int>, 3)", "geomean(1 + abs(ms))",
	},
	"aggregate": {"<call>", "<call>", "<call>", "<call> FILTER (WHERE <test>)", "(<counted> / <counted>)", "count(*) / (SELECT count(*) FROM events)"},
	"window":    {"rank() OVER (ORDER BY <counted> <direction>)", "sum(<counted>) OVER ()", "sum(<counted>) OVER (ORDER BY count(*))", "count(*) OVER (PARTITION BY <counted> % 2)"},
	"events":    {"events", "events", "events", "events", "main.Events", "recent", "(SELECT * FROM events WHERE ms != <n>)", "(SELECT * REPLACE (ms + 1 AS ms) FROM events)"},
	"alone":     {"<events> e", "<events> e", "<events> e", "<events> e", "<events> e SEMI JOIN tenants USING (tenant)", "<events> e ANTI JOIN tenants t ON t.tenant = e.tenant", "<events> e, unnest(tags) u(tag)"},
	"join": {
		"<events> e JOIN tenants t ON e.tenant = t.tenant", "<events> e JOIN tenants t USING (tenant)", "<events> e LEFT JOIN tenants t ON e.tenant = t.tenant AND ms < budget",
		"tenants t JOIN <events> e ON e.tenant = t.tenant", "tenants t <outer> JOIN <events> e ON e.tenant = t.tenant", "<events> e <outer> JOIN tenants t USING (tenant)",
		"<events> e NATURAL JOIN tenants t", "<events> e, (FROM tenants WHERE number < 2) t",
	},
	"outer": {"LEFT", "RIGHT", "FULL"}, "compare": {"=", "<", "<=", ">", ">=", ">=", "<>"}, "direction": {"ASC", "DESC", "NULLS FIRST", "DESC NULLS FIRST"},
	"unit": {"hour", "day", "week"}, "zone": {"UTC", "America/New_York", "Asia/Kolkata", "Europe/Berlin"},
	"day":   {"2024-03-06", "2024-03-08", "2024-03-10", "2024-03-11", "2024-03-14"},
	"digit": {"0", "1", "2", "3", "5", "7", "9"}, "n": {"1", "2", "3", "10", "100"},
}

var symbol = regexp.MustCompile(`<[a-z]+>`)

type generator struct {
	*rand.Rand
	grammar map[string][]string
	joined  bool // whether "tenants" is in the FROM
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func (g *generator) pick(choices ...string) string { return g.expand(choices[g.IntN(len(choices))], 0) }

func (g *generator) expand(text string, depth int) string {
	return symbol.ReplaceAllStringFunc(text, func(name string) string {
		switch {
		case name == "<joined>" && g.joined:
			return g.pick("region", "t.region", "t.tenant")
		case name == "<joined>":
			return "e.tenant"
		}
		var choices []string
		for _, choice := range g.grammar[strings.Trim(name, "<>")] {
			if choice != "" {
				choices = append(choices, choice)
			} else if depth > 3 {
				break
			}
		}
		choice := choices[g.IntN(len(choices))]
		if strings.HasPrefix(choice, "arg_max") { // A join repeats ids, with different values beside them.
			return (&generator{Rand: g.Rand, grammar: g.grammar}).expand(choice, depth+1)
		}
		return g.expand(choice, depth+1)
	})
}

// Generate returns a query of [Tables]. A few are not valid SQL.
func Generate(random *rand.Rand) Query {
	g := &generator{Rand: random, grammar: grammar, joined: random.IntN(4) == 0}
	from := g.pick(" FROM <alone> WHERE <where>")
	if g.joined {
		from = g.pick(" FROM <join> WHERE <where>")
	}
	q := g.grouped(from)
	if g.oneIn(3) {
		q = g.plain(from)
	}
	if g.oneIn(10) {
		q.SQL = strings.ReplaceAll(g.pick("SELECT count(*), count(COLUMNS(*)) FROM (@)", "WITH r AS (@) FROM r UNION ALL FROM r", "(@) UNION ALL (@)"), "@", q.SQL)
		q.Ordered = false
	}
	if strings.Contains(q.SQL, "recent") {
		q.SQL = g.pick("WITH recent AS (SELECT * FROM events WHERE ts >= <instant>) ") + strings.Replace(q.SQL, "WITH r AS", ", r AS", 1)
	}
	q.Zone = g.pick("UTC", "<zone>")
	return q
}

func (g *generator) grouped(from string) Query {
	var items, groups, order []string
	for i := range g.IntN(3) {
		value, name := g.pick("<value>"), fmt.Sprint("k", i)
		items = append(items, value+" AS "+name)
		groups = append(groups, g.pick(value, name, fmt.Sprint(i+1)))
		order = append(order, name+g.pick(" <direction>"))
	}
	for range 1 + g.IntN(3) {
		items = append(items, g.pick("<aggregate>"))
	}
	// An alias may hide a column, or the table's name.
	items = append(items, g.pick("<counted> AS n", "<counted> AS n, n + 1", "<window>", "<counted> AS ms", "<counted> AS e"))
	sql := "SELECT " + strings.Join(items, ", ") + from
	unique := true
	switch list := strings.Join(groups, ", "); {
	case len(groups) == 0:
	case g.oneIn(8):
		sql += g.pick(" GROUP BY ROLLUP (", " GROUP BY CUBE (") + list + ")"
		unique = false
	case g.oneIn(5) && !strings.Contains(sql, " OVER "):
		sql += " GROUP BY ALL"
	default:
		sql += " GROUP BY " + list
	}
	if g.oneIn(3) {
		sql += g.pick(" HAVING <counted> <compare> <n>")
	}
	if !unique || g.oneIn(2) {
		return Query{SQL: sql}
	}
	return Query{SQL: sql + " ORDER BY " + strings.Join(append([]string{g.pick("<counted> <direction>")}, order...), ", ") + g.limit(), Ordered: true}
}

func (g *generator) plain(from string) Query {
	items := g.pick("<value> AS a, <value> AS b", "<value> AS a, <number> AS b", "<value> AS a, rank() OVER (PARTITION BY <text> ORDER BY id) AS b", "<text> AS a, unnest(tags) AS b")
	switch g.IntN(6) {
	case 0:
		return Query{SQL: g.pick("SELECT ", "SELECT DISTINCT ") + items + from + g.pick("", " AND a IS NOT NULL")}
	case 1:
		return Query{SQL: g.pick("SELECT *", "SELECT e.*", "SELECT e", "SELECT * EXCLUDE (id)", "SELECT COLUMNS('^p')") + from + " ORDER BY ALL" + g.limit(), Ordered: true}
	case 2:
		return Query{SQL: g.pick("SELECT DISTINCT ", "SELECT DISTINCT ON (a) ") + items + from + g.pick(" ORDER BY b <direction>, a") + g.limit(), Ordered: true}
	case 3:
		return Query{SQL: g.pick("SELECT lower(k), n FROM (SELECT page COLLATE nocase AS k, <counted> AS n") + from + " GROUP BY k)"}
	}
	return Query{SQL: "SELECT " + items + from + g.pick(" ORDER BY <value> <direction>, a, 2", " ORDER BY page COLLATE de, 1, b", " ORDER BY page COLLATE nocase, 1, 2") + g.limit(), Ordered: true}
}

func (g *generator) limit() string {
	return g.pick("", " LIMIT <n>", " LIMIT <n> OFFSET <n>", " OFFSET <n>")
}
