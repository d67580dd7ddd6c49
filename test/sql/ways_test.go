package sql

// A gateway has several ways to an answer: the scan or DuckDB, and each afresh or by what it has kept of the statement's shape.
// The helpers that ask a statement take it along all of them, so that no test needs to.

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidemark/tidemark/internal/sql/narrow"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/testkit"
)

// pastTheScan follows a statement, and makes it too long for the scan.
var pastTheScan = strings.Repeat(" ", narrow.MostBytes)

var (
	isQuery = regexp.MustCompile(`^(?is)\W*(SELECT|WITH|FROM)\b`)
	hasFrom = regexp.MustCompile(`(?i)\bFROM\b`)
)

// everyWay returns the texts to send in turn, for a client that cannot tell which engine answered.
func everyWay(sql string) []string {
	if !isQuery.MatchString(sql) || !hasFrom.MatchString(sql) || strings.Contains(sql, forever) {
		return []string{sql}
	}
	return []string{sql, sql, sql + pastTheScan, sql + pastTheScan}
}

func (s *scene) askOnce(q sqltest.Query) reply {
	return testkit.Must(post(s.cluster.Manifest().Gateways[0].URL, map[string]any{"sql": q.SQL, "time_zone": q.Zone, "min_version": s.head()}))
}

// ask returns the first way's reply. If that is complete, the other ways must agree with it.
func (s *scene) ask(q sqltest.Query) reply {
	s.t.Helper()
	first := s.askOnce(q)
	if first.Status != "complete" {
		return first
	}
	others := []string{q.SQL}
	if first.Scanned {
		others = append(others, q.SQL+pastTheScan, q.SQL+pastTheScan)
	}
	for i := 0; i < len(others); i++ {
		sql := others[i]
		r := s.askOnce(sqltest.Query{SQL: sql, Zone: q.Zone})
		if r.Scanned && len(others) == 1 { // Selections have taken the place of the kept plan.
			others = append(others, q.SQL+pastTheScan)
		}
		if r.Scanned && sql != q.SQL {
			s.t.Fatal("the scan took a statement that was meant for DuckDB")
		}
		if err := r.contradicts(first); err != nil {
			s.t.Errorf("%s\nits run %d (scanned: %t) differs from its first (scanned: %t): %v", q.SQL, i+2, r.Scanned, first.Scanned, err)
		}
	}
	return first
}

// contradicts says how a reply differs from an earlier, complete one, where no change to the cluster can explain that.
func (r reply) contradicts(first reply) error {
	switch {
	case r.Version != first.Version:
		return nil
	case r.Reason == "rejected", r.Reason == "unsupported":
		return errors.New(r.Error)
	case r.Status != "complete": // A test may have stopped a server.
		return nil
	case (r.Progress == 0) != (first.Progress == 0), (r.Boundary == nil) != (first.Boundary == nil):
		return fmt.Errorf("only one has a progress or a boundary: %+v and %+v", r, first)
	case first.Progress != 0: // A version does not fix a stream's rows.
		r.Rows, first.Rows = nil, nil
	}
	return r.differs(first.answer())
}
