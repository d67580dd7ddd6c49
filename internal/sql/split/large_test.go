package split_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/split"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

// inRounds fills a part as if it were large. So every test of this package also tries rounds and sieves.
func (r *rig) inRounds(last *duck.Conn, unfilled []*split.Part, part *split.Part, gather func([]*split.Part) error) error {
	sieved, err := part.Sieved(r.t.Context(), last, func(other *split.Part) bool { return !slices.Contains(unfilled, other) }, 1<<10)
	if err != nil {
		return err
	}
	if sieved != part {
		r.sieved++
	}
	if part.HasTop() {
		rounds := r.rounds
		rounds.Gather = func(round *split.Part) error { return gather([]*split.Part{round}) }
		filled, err := rounds.Fill(r.t.Context(), last, unfilled[0])
		if filled || err != nil {
			if unfilled[0].IsPartial() {
				r.byRounds++
			}
			return err
		}
	}
	return gather([]*split.Part{sieved})
}

func skewedRig(t *testing.T) *rig {
	return newRig(t, map[string]string{
		"hits": `SELECT range AS id, nullif(floor(pow(hash(range) % 1000 / 1000, 4) * 300), 7)::INTEGER AS who, 'p' || floor(pow(hash(range + 1) % 1000 / 1000, 3) * 40) AS page,
			nullif(hash(range + 2) % 21, 3)::INTEGER - 8 AS gain, (gain / 7)::DECIMAL(9, 2) AS price, (hash(range + 3) % 50)::SMALLINT AS shop, gain * 1000000000000000 AS huge FROM range(1500)`,
		"shops":  "SELECT nullif(range, 5) AS shop, 'p' || range || '.0' AS page, (range % 7)::INTEGER AS region FROM range(60)",
		"people": "SELECT range::INTEGER AS who, nullif(range % 9, 2) AS region, range % 55 AS home FROM range(280)",
	})
}

func pick(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func TestRoundsFindTheSameTopGroupsAsOneDuckDB(t *testing.T) {
	t.Parallel()
	r, random := skewedRig(t), rand.New(rand.NewPCG(*firstSeed, 0))
	r.tables["shops"].Everywhere = true
	statements := 25 * int(*seeds)
	for range statements {
		r.rounds.Leaders, r.rounds.Candidates = 1<<random.IntN(5), 4<<random.IntN(7)
		key := pick(random, "who", "hits.page", "who % 17", "id", "who::DOUBLE / 3", "[who]", "who || hits.page")
		score := pick(random, "count(*)", "count(gain)", "count(DISTINCT hits.shop)", "sum(gain)", "sum(price)", "sum(abs(price))", "sum(huge)", "count(*) FILTER (gain > 3)", "sum(gain) FILTER (gain < 0)")
		name := pick(random, "k", "k", "gain") // An alias may be a column's name too.
		from := pick(random, "hits", "hits", fmt.Sprint("hits WHERE id > ", random.IntN(1500)), "hits JOIN shops ON hits.shop = shops.shop AND region > 1")
		group := pick(random, "1", "1", "ALL", key, key, key+", hits.shop % 2", "ROLLUP ("+key+")")
		having := pick(random, "", "", "HAVING count(*) > 9", "HAVING count(*) < 20", "HAVING "+score+" >= 6")
		limit := fmt.Sprintf("LIMIT %d OFFSET %d", 1+random.IntN(6), random.IntN(2)*3)
		groups := fmt.Sprintf("SELECT %s AS %s, %s AS n, min(id) AS first FROM %s GROUP BY %s %s", key, name, score, from, group, having)
		order := "ORDER BY " + pick(random, "n", "2", score) + pick(random, " DESC", " DESC", " DESC", " DESC", " DESC NULLS FIRST", "")
		r.check(sqltest.Query{SQL: pick(random,
			fmt.Sprintf("%s %s, first, 1 %s", groups, order, limit),
			fmt.Sprintf("SELECT n FROM (%s %s %s)", groups, order, limit),
			fmt.Sprintf("SELECT count(*) FROM (%s %s) a JOIN (%[1]s) b USING (first)", strings.Replace(groups, "ROLLUP", "", 1), limit),
			fmt.Sprintf("SELECT n FROM (%s %s %s)", groups, "ORDER BY n DESC", limit),
			groups,
		)}, random)
	}
	if t.Logf("%d by rounds", r.byRounds); r.byRounds < statements/10 {
		t.Errorf("only %d of %d statements had groups left out by rounds", r.byRounds, statements)
	}
}

func TestRoundsLeaveOutMostGroupsButNotOfAStream(t *testing.T) {
	t.Parallel()
	r, random := skewedRig(t), rand.New(rand.NewPCG(1, 0))
	for _, sql := range []string{
		"SELECT who, count(*) AS n FROM hits WHERE id > 3 GROUP BY who ORDER BY n DESC, who LIMIT 2",
		"SELECT who, count(*) AS n FROM hits WHERE id > 900 GROUP BY who ORDER BY n DESC, who LIMIT 2", // on a kept plan
		"SELECT who, count(DISTINCT id), median(gain) FROM hits GROUP BY ALL ORDER BY 2 DESC, 1 LIMIT 1 OFFSET 1",
		"SELECT who, avg(gain) FROM hits GROUP BY who HAVING count(*) > 50",
		"SELECT n FROM (SELECT id, count(*) AS n FROM hits GROUP BY id ORDER BY n DESC LIMIT 3)",
		"SELECT n FROM (SELECT id // 3, count(*) AS n FROM hits GROUP BY 1 LIMIT 3)",
	} {
		for _, streams := range [][]string{nil, {"hits"}} {
			r.tables["hits"].Streams, r.byRounds = streams, 0
			if valid, _ := r.check(sqltest.Query{SQL: sql}, random); !valid || r.byRounds != 1-len(streams) {
				t.Errorf("with the streams %q, %d parts of %s were filled in rounds", streams, r.byRounds, sql)
			}
		}
	}
}

func TestASieveKeepsEveryRowThatAJoinNeeds(t *testing.T) {
	t.Parallel()
	r, random := skewedRig(t), rand.New(rand.NewPCG(*firstSeed, 0))
	statements := 20 * int(*seeds)
	for range statements {
		join := func() string {
			return pick(random, "JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
		}
		few := pick(random, "s.region = 2", "s.region > 9", "s.shop < 9 OR s.shop IS NULL", "true")
		on := pick(random, "h.shop = s.shop", "s.page = h.page", "h.shop = s.shop AND h.page = s.page", "h.shop = s.shop OR who = 4", "h.shop IS NOT DISTINCT FROM s.shop", "gain = region")
		r.check(sqltest.Query{SQL: pick(random,
			fmt.Sprintf("SELECT count(*), sum(id), sum(s.shop) FROM shops s %s hits h ON %s WHERE %s", join(), on, few),
			fmt.Sprintf("SELECT count(*), sum(id) FROM shops s, hits h WHERE (%s) AND (%s)", on, few),
			fmt.Sprintf("SELECT count(*), sum(id) FROM shops s %s hits h USING (shop) %s people p USING (who) WHERE %s", join(), join(), few),
			fmt.Sprintf("SELECT count(*), sum(id) FROM shops s %s people p ON home = s.shop %s hits h ON h.who = p.who WHERE %s", join(), join(), few),
			fmt.Sprintf("SELECT s.shop FROM shops s %s JOIN hits h ON %s WHERE %s", pick(random, "SEMI", "ANTI"), on, few),
			fmt.Sprintf("SELECT s.shop FROM shops s WHERE (%s) AND %s EXISTS (FROM hits h WHERE gain > 10 AND (%s))", few, pick(random, "", "NOT"), on),
			fmt.Sprintf("SELECT s.shop FROM shops s WHERE (%s) AND region < (SELECT count(*) / 9 FROM hits h WHERE %s)", few, on),
			// The inner shop and region are not the outer ones.
			fmt.Sprintf("SELECT s.shop FROM shops s WHERE (%s) AND s.shop < (SELECT count(*) FROM hits WHERE gain = shop AND id > s.shop)", few),
			fmt.Sprintf("SELECT s.shop FROM shops s WHERE (%s) AND EXISTS (SELECT 11 AS region FROM hits WHERE gain = region AND shop = s.shop)", few),
			fmt.Sprintf("SELECT count(id) FROM shops s JOIN hits h ON %s WHERE %s UNION ALL SELECT count(id) FROM shops s JOIN hits h ON %[1]s", on, few),
		)}, random)
	}
	if t.Logf("%d sieved", r.sieved); r.sieved < statements/3 {
		t.Errorf("only %d of %d statements had a sieve", r.sieved, statements)
	}
	_, plan, _, err := r.run(sqltest.Query{SQL: "SELECT region FROM shops s WHERE EXISTS (SELECT * FROM hits h WHERE h.shop = s.shop)"}, random)
	if err != nil || strings.Contains(plan.Parts[1].SQL, "price") || plan.Parts[1].Matches() == nil {
		t.Errorf("EXISTS fetches what it does not need: %s, %v", explain(plan), err)
	}
	const sql = "SELECT sum(id) FROM shops s JOIN hits h USING (shop) WHERE s.region = 2"
	if _, sent := r.check(sqltest.Query{SQL: sql}, random); sent > 400 {
		t.Errorf("%d rows were sent for a seventh of 1,500", sent)
	}
}

func TestAKeptPlanPrunesByItsOwnClockInASubquery(t *testing.T) {
	t.Parallel()
	r := eventsRig(t, 1)
	for day := 9; day >= 7; day-- {
		now := time.Date(2024, 3, day, 0, 0, 0, 0, time.UTC)
		r.now = func() time.Time { return now }
		_, plan, _, err := r.run(sqltest.Query{SQL: "SELECT count(*) FROM events WHERE ts >= (SELECT now()::TIMESTAMP)"}, seeded())
		if err != nil || plan.Parts[0].Start != now.UnixMilli() {
			t.Errorf("on %v: got %s, %v", now, explain(plan), err)
		}
	}
}

func TestAPlanThatGathersNothingDoesNotPruneByASubquerysEmptyAnswer(t *testing.T) {
	t.Parallel()
	r := eventsRig(t, 1)
	for _, saysSo := range []bool{false, true} {
		conn := r.connect(r.last, "")
		plan, err := split.New(t.Context(), conn, r.functions, split.Statement{
			SQL: "SELECT count(*) FROM events WHERE tenant = (SELECT 't' || count(*) FROM events)", Find: r.find,
			Gather: func([]*split.Part) error { return nil }, GathersNothing: saysSo,
		})
		if conn.Close(); err != nil || (plan.Parts[1].Keys == nil) != saysSo {
			t.Errorf("with %t: got %s, %v", saysSo, explain(plan), err)
		}
	}
}

func TestAGroupWithNoDistinctValueIsStillThere(t *testing.T) {
	t.Parallel()
	r := skewedRig(t)
	for _, items := range []string{"count(DISTINCT who)", "avg(DISTINCT gain), count(DISTINCT id) FILTER (id < 0)", "count(DISTINCT who), count(*)"} {
		if valid, _ := r.check(sqltest.Query{SQL: "SELECT who, gain, " + items + " FROM hits GROUP BY 1, 2"}, seeded()); !valid {
			t.Errorf("%s is not valid", items)
		}
	}
}
