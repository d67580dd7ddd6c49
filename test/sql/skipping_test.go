package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
)

func TestQueriesSkipFilesByTheBoundsThatServersMeasure(t *testing.T) {
	s := newScene(t, "--time", "t=ts")
	const days = 12
	for day := range days {
		s.write(fmt.Sprintf("t/%02d.parquet", day), fmt.Sprintf(`SELECT TIMESTAMP '2024-03-01' + to_days(%d) + to_minutes(i) AS ts, 100 * %[1]d + i AS n,
			if(n = 7, 'nan'::DOUBLE, n / 2) AS f, repeat('x', 40 * (%[1]d // 10)) || chr(97 + %[1]d) AS s FROM range(100) r(i)`, day))
	}
	s.sync("t")
	s.checkReads(days, "SELECT n FROM t WHERE n = 250")

	// The columns are named after the files were loaded, and one is only in a later file.
	s.write("t/late.parquet", "SELECT TIMESTAMP '2024-03-05' AS ts, 5 AS added UNION ALL SELECT NULL, 6")
	s.flags = append(s.flags, "--bounds", "t=n,F,s,added")
	s.sync("t")
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if r := s.ask(sqltest.Query{SQL: "SELECT n FROM t WHERE n < -1"}); r.Segments != 0 || r.RuledOut != days+1 {
			return fmt.Errorf("got %+v", r)
		}
		return nil
	})
	for where, segments := range map[string]int{
		"n = 250": 1, "n IN (1, 1199)": 2, "n > 1099": 2, "n = 250 OR n = 1": 2, "n = 250 OR n + 0 = 1": days + 1, "added = 5": 1, "added IS NULL": days + 1,
		"f > 9999": 1, // The footer leaves NaN out.
		"s = 'c'":  1, "s = 'C' COLLATE nocase": days + 1, "s = 'xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxk'": 2,
	} {
		s.checkReads(segments, "SELECT n, added FROM t WHERE "+where)
	}
	for rest, segments := range map[string]int{
		"ORDER BY ts DESC LIMIT 10": 1, "ORDER BY ts LIMIT 10 OFFSET 100": 2, "ORDER BY ts DESC NULLS FIRST LIMIT 10": days + 1,
		"WHERE n % 10 = 0 ORDER BY ts DESC LIMIT 12": 2, "WHERE n % 500 = 0 ORDER BY ts DESC LIMIT 2": days + 1, "WHERE n <= 799 ORDER BY ts DESC LIMIT 10": 1,
	} {
		s.checkReads(segments, "SELECT n, added FROM t "+rest)
		if r := s.ask(sqltest.Query{SQL: "FROM t " + rest}); r.Segments+r.RuledOut != days+1 {
			t.Errorf("%s: read %d segments, and ruled out %d", rest, r.Segments, r.RuledOut)
		}
	}

	// Statements that the narrow scan takes, on the values at the ends of each type.
	for i, day := range []string{"infinity", "-infinity", "2024-03-01"} {
		s.write(fmt.Sprintf("ends/%d.parquet", i), fmt.Sprintf("SELECT '%s'::DATE AS d, '%[1]s'::TIMESTAMP AS t, '%[1]s'::TIMESTAMPTZ AS z, ['nan', '-inf', '-0'][%d]::DOUBLE AS f", day, i+1))
	}
	s.flags = append(s.flags, "--bounds", "ends=d,t,z,f")
	s.sync("ends")
	s.checkReads(1, "SELECT count(*) FROM ends WHERE d = '2024-03-01'")
	for _, operator := range []string{"=", "<=", ">"} {
		for _, test := range []string{"d @ 'infinity'", "d @ '-infinity'", "d @ '2024-03-01'", "t @ 'infinity'", "t @ '-infinity'", "t @ '2024-03-01'", "z @ '2024-03-01'", "f @ 0", "f @ 'inf'", "f @ 'nan'"} {
			s.check("SELECT count(*) FROM ends WHERE " + strings.Replace(test, "@", operator, 1))
		}
	}

	s.flags[len(s.flags)-1] = "ends=nothing"
	s.syncFails(`no column "nothing"`, "--bounds")
}
