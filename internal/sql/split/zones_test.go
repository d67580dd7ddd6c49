package split_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

const newYork = "America/New_York"

func TestPruningReadsAQuotedTimeAsItsNeighboursMakeDuckDBReadIt(t *testing.T) {
	kinds := []string{"DATE", "TIMESTAMP_S", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ"}
	for _, kind := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			// New York had 01:00 twice on 3 November.
			r := newRig(t, map[string]string{"t": "SELECT (TIMESTAMP '2024-10-30' + i * INTERVAL 1 HOUR)::" + kind + " AS ts FROM range(200) r(i)"})
			r.tables["t"].Time = "ts"
			compared := 0
			for _, other := range kinds {
				for _, test := range []string{
					"IN ('2024-11-03 12:00:00'::%s, '2024-11-01 10:00:00-07')",
					"BETWEEN '2024-10-31'::%s AND '2024-11-01 24:00:00'",
					"BETWEEN '2024-10-31'::%s AND '2024-11-04 10:00:00+23'",
					"= '2024-11-03 01:00:00'::%s",
				} {
					q := sqltest.Query{SQL: "FROM t WHERE ts " + fmt.Sprintf(test, other), Zone: newYork}
					if valid, _ := r.check(q, seeded()); valid {
						compared++
					}
				}
			}
			// BETWEEN does not take both a TIMESTAMPTZ and a TIMESTAMP_NS.
			if compared < 18 {
				t.Errorf("only %d were valid", compared)
			}
		})
	}
}

// hoursRig has a day's first hours in UTC. Hour 4 is New York's midnight.
func hoursRig(t *testing.T) *rig {
	t.Parallel()
	return newRig(t, map[string]string{"e": `SELECT i AS hour, TIMESTAMPTZ '2024-07-01 00:00:00+00' + i * INTERVAL 1 HOUR AS tz,
		tz::TIMESTAMPTZ_NS AS fine, DATE '2024-07-01' AS day FROM range(9) r(i)`})
}

func TestASubquerysDateIsComparedWithAnInstantInTheQuerysZone(t *testing.T) {
	r := hoursRig(t)
	for _, everywhere := range []bool{false, true} {
		r.tables["e"].Everywhere = everywhere
		for _, clause := range []string{
			"WHERE tz = ANY(ARRAY[DATE '2024-07-01'])",
			"WHERE tz = ANY(['2024-07-01']::TIMESTAMP_S[])",
			"WHERE tz = ANY([day, NULL])",
			"WHERE fine = ANY([day])",
			"WHERE tz IN (VALUES (TIMESTAMP '2024-07-01'))",
			"WHERE tz IN (SELECT day FROM e) AND day IN (SELECT day FROM e)",
			"WHERE tz IN (FROM days)",
			"WHERE tz IN (SELECT day FROM e o WHERE o.hour = e.hour AND o.tz IN (FROM days))",
			"WHERE tz >= ALL (FROM days) AND NOT tz > ANY (FROM days)",
			"WHERE (hour, tz, day) IN (SELECT hour, day, day FROM e)",
			"GROUP BY hour HAVING max(tz) = ANY(list(day))",
			"GROUP BY hour, tz HAVING tz IN (FROM days)",
			// These have no such comparison.
			"WHERE hour = ANY([4]) AND day = ANY([day]) AND tz = ANY([tz]) AND [day] IN (SELECT [day] FROM days)",
			"WHERE hour IN (SELECT 4 FROM days) AND 'nan'::DOUBLE > 1e999 AND '101'::BIT IS NOT NULL",
			"GROUP BY hour HAVING 4 = ANY(list(hour))",
		} {
			sql := "WITH days AS (SELECT DISTINCT day FROM e) SELECT hour FROM e " + clause
			if got, _, _, err := r.run(sqltest.Query{SQL: sql, Zone: newYork}, seeded()); err != nil || fmt.Sprint(got.Rows) != "[[4]]" {
				t.Errorf("%s: got %v, %v", clause, got.Rows, err)
			}
		}
	}
}

func TestADateInsideASubquerysValueIsNotTakenForUTC(t *testing.T) {
	got, _, _, err := hoursRig(t).run(sqltest.Query{SQL: "SELECT hour FROM e WHERE [tz] IN (SELECT [day] FROM e)", Zone: newYork}, seeded())
	if _, ok := errors.AsType[*syntax.Unsupported](err); !ok {
		t.Errorf("got %v, %v", got.Rows, err)
	}
}
