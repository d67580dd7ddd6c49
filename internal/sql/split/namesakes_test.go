package split_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func namesakesRig(t *testing.T) *rig {
	t.Parallel()
	r := newRig(t, map[string]string{"readings": sqltest.Namesakes, "sites": sqltest.Sites})
	r.tables["readings"].Time, r.tables["readings"].Key, r.tables["sites"].Key = "ts", "site", "site"
	return r
}

func TestGeneratedGroupingsWithSharedNamesAnswerAsOneDuckDBDoes(t *testing.T) {
	r := namesakesRig(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		random, compared := rand.New(rand.NewPCG(seed, 0)), 0
		if r.tables["readings"].Streams = nil; seed%2 == 0 {
			r.tables["readings"].Streams = []string{"readings"}
		}
		for range 40 {
			r.tables["sites"].Everywhere = random.IntN(3) > 0
			if valid, _ := r.check(sqltest.Namesake(random), random); valid {
				compared++
			}
		}
		if compared < 5 {
			t.Errorf("too few of seed %d's queries are valid: %d", seed, compared)
		}
	}
}

// A stream's own conditions are tested on its rows before any join, so each name must be known for one of its columns.
func TestAConditionOnANamesakeIsNotTakenForAStreamsOwn(t *testing.T) {
	t.Parallel()
	r := newRig(t, map[string]string{
		"readings": "SELECT *, {'rank': n, 'site': 1} AS s, {'readings': {'n': 1}} AS main, {'rank': n} AS unnamed_subquery, {'n': 1} AS r FROM (" + sqltest.Namesakes + ")",
		"sites":    sqltest.Sites,
	})
	r.tables["readings"].Streams = []string{"readings"}
	r.checkAll(
		"SELECT count(*) FROM readings r JOIN sites s USING (site) WHERE s.rank > 1",
		"SELECT count(*) FROM readings r SEMI JOIN sites s USING (site) WHERE s.rank > 1",
		"SELECT count(*) FROM readings r JOIN sites x USING (site) WHERE s.rank > 1 AND r.n > 1",
		"SELECT count(*) FROM (readings r JOIN (SELECT site, rank AS k FROM sites) x USING (site)) s WHERE s.rank > 1",
		"SELECT count(*) FROM readings r JOIN (sites x JOIN (SELECT 1 AS one) y ON true) s USING (site) WHERE s.rank > 1",
		"SELECT count(*) FROM readings r(ts, rank, site) JOIN sites x ON x.site = r.n WHERE r.rank > 1",
		"SELECT (SELECT count(*) FROM readings r WHERE s.rank > 1) FROM sites s",
		"SELECT count(*) FROM sites s, LATERAL (SELECT n FROM readings r WHERE s.site > 1 AND r.site = 2)",
		"SELECT count(*) FROM readings x WHERE main.readings.n > 0 AND unnamed_subquery.rank > 1",
	)
	for _, sql := range []string{
		"SELECT count(*) FROM readings JOIN sites x USING (site) WHERE main.readings.n > 1",
		"SELECT count(*) FROM readings r JOIN (FROM sites) USING (site) WHERE unnamed_subquery.rank > 1",
	} {
		_, _, _, err := r.run(sqltest.Query{SQL: sql}, rand.New(rand.NewPCG(1, 0)))
		if _, refused := errors.AsType[*syntax.Unsupported](err); !refused {
			t.Errorf("%s\nshould be refused: %v", sql, err)
		}
	}
}
