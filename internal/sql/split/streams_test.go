package split_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

func TestAStreamIsReadByOnePartThatHasWhatEachPlaceNeeds(t *testing.T) {
	t.Parallel()
	r := eventsRig(t, 1)
	r.tables["events"].Streams = []string{"events"}
	for _, sql := range []string{
		"SELECT count(*) FROM events WHERE ms > (SELECT avg(ms) FROM events WHERE tenant = 't1' AND ts < '2024-03-09')",
		"SELECT count(*), max(b.page) FROM events a JOIN events B USING (ms) WHERE a.tenant = 't1' AND a.ok AND b.tenant = 't2'",
		"SELECT sum(ms) FROM events e WHERE e.ts < '2024-03-09' UNION ALL SELECT count(page) FROM events WHERE ts > '2024-03-11'",
		"WITH a AS (FROM events WHERE ok) SELECT tenant, count(*) / (SELECT count(*) FROM a) FROM a JOIN tenants USING (tenant) GROUP BY 1",
		"SELECT tenant, (SELECT max(ms) FROM events e WHERE e.tenant = t.tenant) FROM tenants t WHERE tenant IN (SELECT tenant FROM events WHERE ms > 250)",
	} {
		r.checkAll(sql)
		_, plan, _, err := r.run(sqltest.Query{SQL: sql}, seeded())
		if err != nil {
			t.Fatal(err)
		}
		for _, part := range plan.Parts[1:] {
			if len(part.Table.Streams) > 0 {
				t.Errorf("%s reads the stream twice\n%s", sql, explain(plan))
			}
		}
	}

	_, plan, _, err := r.run(sqltest.Query{SQL: `SELECT ms FROM events WHERE tenant = 't1' AND ts >= '2024-03-10'
		UNION SELECT ms FROM events WHERE tenant = 't2' AND ts >= '2024-03-09'`}, seeded())
	if err != nil || plan.Parts[0].Start != time.Date(2024, 3, 9, 0, 0, 0, 0, time.UTC).UnixMilli() || !slices.Equal(plan.Parts[0].Keys, []string{"t1", "t2"}) {
		t.Errorf("the part is not pruned to what its places need: %v\n%s", err, explain(plan))
	}
}
