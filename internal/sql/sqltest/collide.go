package sqltest

// These queries draw columns, aliases and sources' names from one small pool, so that a name which loses its meaning finds another.

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// CollidingTables returns a SELECT for each table that [Collide] reads. Columns of one name have different values in each.
func CollidingTables(seed uint64) map[string]string {
	table := func(rows int, columns ...string) string {
		for i, name := range columns {
			columns[i] = fmt.Sprintf("['p', 'q', 'r', 'p', 'q', 'r', NULL][1 + (md5_number_lower(concat_ws(' ', i, %d, %d, %d)) %% 7)::INT] AS %q", seed, rows, i, name)
		}
		return fmt.Sprintf("SELECT %s FROM range(%d) r(i)", strings.Join(columns, ", "), rows)
	}
	return map[string]string{"large": table(40, "a", "b", "c", "user"), "small": table(6, "a", "b", "d"), "tiny": table(4, "a", "c", "d", "x")}
}

var colliding = map[string][]string{
	"name":   {"a", "a", "a", "b", "c", "d", "x", `"user"`, `"current_role"`},
	"column": {"a", "a", "<name>", "x.a", "x.a", "x.b", "y.a", "y.d", "z.a", "z.c"},
	"value": {
		"<column>", "<column>", "<column>", "<column>", "<column>", "<column>", "concat(*COLUMNS('a'))", "y::VARCHAR", "",
		"(<value> || <value>)", "(SELECT min(d) FROM small WHERE b = <column>)", "(SELECT max(w.c) FROM large w WHERE w.b <> <column>)",
	},
	"test":  {"true", "true", "<name> = 'p'", "<column> = 'p'", "<column> <> <column>", "<column> IN (SELECT <name> FROM large WHERE b = 'q')", "", "<test> AND <test>"},
	"large": {"large x", "large x", "large x", "large x", "large x(b, a)", "(SELECT b AS a, a AS b, c AS <name> FROM large) x", "twins x", "twins x(d)", "most x"},
	"join":  {"JOIN", "JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"},
	"pair":  {"small y <join> tiny z USING (a)", "tiny z <join> small y USING (a, d)", "small y NATURAL <join> tiny z", "small y <join> tiny z ON y.d = z.d"},
	"from": {
		"<large>, <pair>", "<pair>, <large>", "<large> <join> (<pair>) ON x.b = y.b", "<large> <join> (<pair>) USING (a)", "<pair> <join> <large> USING (b)",
		"<pair> <join> <large> USING (a)", "<large> <join> small y USING (a) <join> tiny z USING (a)", "<large> <join> small y USING (a), tiny z",
		"<large> NATURAL JOIN small y, tiny z", "<large>, tiny z, small y SEMI JOIN tiny USING (a)", "<large> JOIN small y USING (a), tiny z JOIN tiny w USING (a)",
	},
	"rows": {"FROM <from> WHERE <test>"},
	"item": {"<value>", "<value> AS <name>"},
	"select": {
		"SELECT <item>, <item> <rows>", "SELECT <item>, <item> <rows>", "SELECT DISTINCT <item> <rows>", "SELECT * <rows>", "SELECT z.*, <item> <rows>",
		"SELECT <item>, count(*) <rows> GROUP BY 1", "SELECT <item>, min(<column>) AS <name> <rows> GROUP BY ALL",
		"SELECT max(<column>) AS <name>, count(*) <rows> GROUP BY <column> HAVING <test>", "SELECT <item> <rows> ORDER BY <column>, 1 LIMIT 9",
	},
	"with": {
		"WITH twins(<twins>) AS (SELECT l.a, s.a, l.b, s.b FROM large l JOIN small s ON l.c = s.d), " +
			"most AS (SELECT (SELECT v FROM (VALUES (max(l.a))) t(v)) AS a, 'p' AS b FROM large l)",
	},
	"twins": {"c", "c, a", "b"},
}

// Collide returns a query of [CollidingTables]. Many are not valid SQL, since a name is unknown or ambiguous.
func Collide(random *rand.Rand) Query {
	return Query{SQL: (&generator{Rand: random, grammar: colliding}).pick("<with> <select>")}
}
