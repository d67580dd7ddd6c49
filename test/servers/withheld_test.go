package servers

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// located is a segment whose URI is all that names its data.
func (s *scene) located(data string, n int, servers ...int) client.Segment {
	seg := s.sourced(data, n, servers...)
	seg.Content = ""
	return seg
}

func (s *scene) commitUntrailed(ops ...client.Op) {
	s.must(s.WaitVersion(s.t.Context(), s.apply(ops...)))
	s.must(clustertest.LoseTrails(s.t.Context(), s.Cluster))
}

func (s *scene) hasURI(want client.Segment) error {
	listed, _ := s.placement()
	for _, line := range listed {
		if line.Name == want.Name {
			return is("the uri of "+want.Name, line.URI, want.URI)
		}
	}
	return fmt.Errorf("%s is not listed", want.Name)
}

func TestARestoreWithholdsNoURIThatNamesItsData(t *testing.T) {
	s, restore := backedUp(t)
	away, present := s.located("away", 0, 0), s.located("present", 2, 1)
	s.commitUntrailed(put(away), put(present))
	s.server(0).Kill()
	if report := restore(); len(report.Inexact) != 1 || len(report.Withheld) != 0 {
		t.Errorf("the report is %+v", report.Sources)
	}
	s.restart(s.Node("store:0"))
	s.must(s.hasURI(present))
	s.restart(s.server(0))
	s.eventually(func() error { return s.hasURI(away) })
}

func TestANewURIReloadsASegmentWhoseOldOneARestoreLost(t *testing.T) {
	s, restore := backedUp(t)
	s.commitUntrailed(put(s.located("old", 0, 0)))
	old := s.checksum()
	s.server(0).Kill()
	s.must(is("sourceless", restore().Sourceless, "["+table+"/s0]"))
	s.restart(s.Node("store:0"))

	// The server with the old data is still away, so it has not given the old URI back.
	refreshed := segment(0, 1)
	refreshed.URI = s.located("new", 9).URI
	s.apply(put(refreshed))
	s.restart(s.server(0))
	s.eventually(func() error { return is("servers down", s.down(), "[]") })
	if status, reply := s.attempt(move(0, 1, 0)); status != http.StatusOK {
		t.Fatalf("the server took its old copy for the new data: %s", reply)
	}
	if s.checksum() == old {
		t.Error("the old data is served")
	}
}

func TestAnImportGivesWithheldURIsBack(t *testing.T) {
	s, restore := backedUp(t)
	withheld, member := s.sourced("present", 2, 1), s.Node("store:0")
	s.commitUntrailed(put(s.sourced("away", 0, 0)), put(withheld))
	s.server(0).Kill()
	held, report := fmt.Sprint(s.account(1)), restore()
	s.restart(member, s.server(0))
	s.apply(put(segment(3, 0)))
	s.mustRun("import", report.WithheldFile, fmt.Sprint("--base=", report.Epoch), "--stores", member.URL)
	s.must(s.hasURI(withheld))
	s.must(is("what its server holds", s.account(1), held))
}
