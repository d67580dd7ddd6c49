package servers

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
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
		cmd := exec.CommandContext(t.Context(), s.Binary(), "restore", file, "--dir", member.Dir, "--name", member.Name, "--json")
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
	testkit.KnownBug(t, "a restore reports a segment as lost, though the change that loaded it never committed",
		slices.ContainsFunc(report.Orphans, func(orphan client.Segment) bool { return orphan.Name == "s2" }))
}

func TestARestoreOffersAsAnOrphanWhatTheRouterMissedThoughItsServerCrashed(t *testing.T) {
	s, restore := backedUp(t)
	router := s.Node("router:0")
	router.Kill()
	s.apply(put(segment(2, 0)))
	s.Node("store:0").Kill()
	s.server(0).Kill()
	for _, n := range []*cluster.Node{router, s.server(0)} {
		s.must(n.Start())
		s.eventually(func() error { // Neither gets ready without a store.
			status, _ := s.post(n.URL+"/healthz", nil)
			return is(n.Name+" answers", status != 0, "true")
		})
	}
	if report := restore(); report.RoutersAsked != 1 || len(report.Orphans) != 1 || report.Orphans[0].Name != "s2" {
		t.Errorf("the report is %+v", report)
	}
}
