package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/check/model"
)

// checkForm reports whether the answer is fit to be compared with the model.
func (j *judge) checkForm() bool {
	x, s := j.x, &j.s
	switch served := s.outcome >= partial; {
	case served != (x.HTTP == http.StatusOK):
		j.complain(Covers, "status %q came with HTTP %d", x.Answer.Status, x.HTTP)
	case served && !s.versioned:
		j.complain(Covers, "the answer names no version")
	case s.versioned && (s.version < j.model.Base || s.version > j.model.Head):
		j.complain(Covers, "the log has only versions %d to %d", j.model.Base, j.model.Head)
	case s.outcome == partial && !x.Query.AllowPartial:
		j.complain(Covers, "a partial answer was not allowed")
	case served && s.version < x.Query.MinVersion:
		j.complain(Forward, "min_version was %d", x.Query.MinVersion)
	case s.versioned && !j.logged(s.version):
		j.skipped++
	default:
		return true
	}
	return false
}

func (j *judge) checkContent() {
	a := &j.x.Answer
	j.matches = j.matches[:0]
	if !j.s.versioned || !j.selectMatches() {
		return
	}
	certain := j.checkBounds()
	if j.x.HTTP == http.StatusNotFound && len(j.matches) > 0 {
		j.complain(Covers, "the table was not found, yet %d of its segments match", len(j.matches))
	}
	lacking, count := j.checkMissing()
	if j.s.outcome < partial {
		return
	}
	if (j.s.outcome == complete) != (count == 0) {
		j.complain(Covers, "a %s answer lacks %d segments", a.Status, count)
	}
	var rows int64
	var checksum uint64
	for _, m := range j.matches {
		if lacking != nil && lacking[m.Segment] {
			continue
		}
		rows += m.Rows
		checksum += m.Checksum
		if m.Fragile && len(lacking) == count && !m.Segment.Available(j.s.version) {
			j.complain(Replica, "%s has no online replica, yet is not reported missing", m.Segment.Name)
		}
	}
	if j.x.Route || a.Plan != nil {
		j.checkPlan(lacking, count)
	}
	j.checkRows(lacking, len(lacking) == count)
	switch want := fmt.Sprintf("%016x", checksum); {
	case j.x.Route:
		j.s.segments = int32(len(j.matches) - count)
	case a.Segments+count != len(j.matches):
		j.complain(Covers, "%d segments covered and %d missing, but %d match %s", a.Segments, count, len(j.matches), describe(j.x.Query))
	case !certain: // The sums depend on which segments were ruled out.
	case len(lacking) == count && a.Rows == rows && j.sourced() && a.Segments > 0:
		j.checkEdition()
	case len(lacking) == count && (a.Rows != rows || a.Checksum != want):
		j.complain(Covers, "%d rows with checksum %s should be %d with %s, for %s", a.Rows, a.Checksum, rows, want, describe(j.x.Query))
	}
}

// checkMissing returns the segments named as missing, and the count claimed.
func (j *judge) checkMissing() (lacking map[*model.Segment]bool, count int) {
	missing := j.x.Answer.Missing
	if missing == nil || missing.Count == 0 && len(missing.Segments) == 0 {
		return nil, 0
	}
	lacking = map[*model.Segment]bool{}
	for _, named := range missing.Segments {
		s := j.missingSegment(named)
		if lacking[s] || !slices.ContainsFunc(j.matches, func(m *model.Match) bool { return m.Segment == s }) {
			j.complain(Covers, "%s is named as missing twice, or does not match", named.Name)
		}
		lacking[s] = true
	}
	if len(lacking) != min(missing.Count, maxNamed) || missing.Count > len(j.matches) {
		j.complain(Covers, "%d of %d matches are missing, and %d are named", missing.Count, len(j.matches), len(lacking))
	}
	return lacking, missing.Count
}

// maxNamed is how many missing segments an answer names.
const maxNamed = 100

// checkPlan checks a route, or the plan that an explained query followed.
func (j *judge) checkPlan(lacking map[*model.Segment]bool, count int) {
	planned := make(map[*model.Segment]int, len(j.matches))
	for p := range j.plan() {
		planned[p.segment]++
		if !p.segment.Serves(j.model.Server(p.server), j.s.version) {
			j.complain(Replica, "the plan sends %s to %s, which is not an online replica of it", p.name, p.server)
		}
	}
	covered := 0
	for _, m := range j.matches {
		times := planned[m.Segment]
		if covered += min(times, 1); j.x.Route && (times > 1 || times == 1 && lacking[m.Segment]) {
			j.complain(Covers, "the plan counts %s twice", m.Segment.Name)
		}
	}
	if left := len(j.matches) - covered; covered != len(planned) || left > count || j.x.Route && left != count {
		j.complain(Covers, "the plan has %d segments, %d of them among the %d that match, and %d are missing", len(planned), covered, len(j.matches), count)
	}
}

func describe(q client.Query) string {
	text, _ := json.Marshal(q) // A query always encodes.
	return string(text)
}
