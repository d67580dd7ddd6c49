package servers

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
)

// backedUp starts a store of one member, whose changes wait for their loads however long those take.
// The function that it returns wipes that member, and restores it from a backup made now.
func backedUp(t *testing.T) (_ *scene, restore func() backup.Report) {
	t.Parallel()
	s := &scene{t: t, Cluster: clustertest.Start(t, clustertest.Options{Stores: 1, Routers: 1, Servers: 2, StoreFlags: []string{"--confirm-timeout=1h"}})}
	s.must(s.WaitVersion(t.Context(), s.apply(put(segment(1, 1)))))
	file, member := filepath.Join(t.TempDir(), "backup"), s.Node("store:0")
	s.mustRun("backup", file, "--stores", member.URL)
	return s, func() (report backup.Report) {
		s.must(member.Wipe())
		cmd := exec.CommandContext(t.Context(), s.Binary(), "restore", file, "--dir", member.Dir, "--name", member.Name, "--above=1", "--json")
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		s.must(err)
		s.must(json.Unmarshal(out, &report))
		return report
	}
}

func TestARestoreOffersNoLoadThatNeverCommittedAsAnOrphan(t *testing.T) {
	s, restore := backedUp(t)
	s.delayLoads(1, time.Hour)
	ended := make(chan int, 1)
	go func() {
		status, _ := s.attempt(put(segment(2, 0)), put(segment(3, 1)))
		ended <- status
	}()
	s.awaitHolds(0, "[s2]")
	report := restore()
	s.must(is("the status of the change, whose member was killed", <-ended, "0"))
	s.must(is("servers asked", report.ServersAsked, "2"))
	if len(report.Orphans) != 0 || len(report.Unknown) != 1 || report.Unknown[0].Name != "s2" {
		t.Errorf("the report is %+v", report.Holdings)
	}
}

// missedByTheRouter commits a segment that only its server hears of. It stops that server as given, starts it, and restores the store.
func missedByTheRouter(t *testing.T, stop func(server *cluster.Node)) backup.Report {
	s, restore := backedUp(t)
	router := s.Node("router:0")
	router.Kill()
	s.apply(put(segment(2, 0)))
	s.eventually(func() error {
		held, err := client.ListHoldings(t.Context(), s.HTTP(), s.server(0).URL)
		s.must(err)
		defer held.Close()
		var committed []bool
		for h, err := range held.All() {
			s.must(err)
			committed = append(committed, h.Committed)
		}
		return is("committed", committed, "[true]")
	})
	s.Node("store:0").Kill()
	stop(s.server(0))
	s.startWithoutAStore(router, s.server(0))
	return restore()
}

func TestARestoreOffersAsAnOrphanWhatTheRouterMissedThoughItsServerRestarted(t *testing.T) {
	report := missedByTheRouter(t, func(server *cluster.Node) { clustertest.Must(t, server.Terminate(t.Context())) })
	if report.RoutersAsked != 1 || len(report.Orphans) != 1 || report.Orphans[0].Name != "s2" {
		t.Errorf("the report is %+v", report)
	}
}

func TestARestoreDoesNotAdviseAgainstWhatTheRouterMissedThoughItsServerCrashed(t *testing.T) {
	report := missedByTheRouter(t, (*cluster.Node).Kill)
	if named := append(report.Orphans, report.Unknown...); report.RoutersAsked != 1 || len(named) != 1 || named[0].Name != "s2" {
		t.Errorf("the report is %+v", report)
	}
}

func TestARestoreOffersNoSegmentThatWasDroppedWhileItsServerWasStopped(t *testing.T) {
	s, restore := backedUp(t)
	s.Node("router:0").Kill()
	s.apply(put(segment(2, 0)))
	s.must(s.server(0).Terminate(t.Context()))
	s.apply(client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "s2"}})
	s.Node("store:0").Kill()
	s.startWithoutAStore(s.server(0))
	if report := restore(); len(report.Orphans) != 0 || len(report.Unknown) != 1 || len(report.OnceListed) != 1 {
		t.Errorf("the report is %+v", report.Holdings)
	}
}

func (s *scene) startWithoutAStore(nodes ...*cluster.Node) {
	for _, n := range nodes {
		s.must(n.Start())
		s.eventually(func() error { // It does not get ready.
			status, _ := s.post(n.URL+"/healthz", nil)
			return is(n.Name+" answers", status != 0, "true")
		})
	}
}
