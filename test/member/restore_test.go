package member_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/backup"
)

func (s *scene) backup() (file string) {
	s.t.Helper()
	file = filepath.Join(s.t.TempDir(), "backup")
	_, err := s.tidemark("backup", file, "--stores", urls(s.members))
	s.must(err)
	return file
}

// discardingOwnLog runs a command. If that asks whether to give up its own member's log, and nothing else, it says yes, as [scene.join] does for the others.
func (s *scene) discardingOwnLog(args ...string) (string, error) {
	out, err := s.tidemark(args...)
	if err != nil && strings.Contains(err.Error(), "would undo changes. The log of") {
		return s.tidemark(append(args, discardAdvice(err.Error())...)...)
	}
	return out, err
}

// newEpoch runs restore or recover. Unless args say otherwise, it is given the last version acknowledged.
func (s *scene) newEpoch(args ...string) (report backup.Report) {
	s.t.Helper()
	out, err := s.discardingOwnLog(slices.Concat(args[:1], []string{"--json", s.above()}, args[1:])...)
	s.must(errors.Join(err, json.Unmarshal([]byte(out), &report)))
	if report.Epoch <= s.latest {
		s.t.Fatalf("the new epoch starts at %d, but %d was issued", report.Epoch, s.latest)
	}
	return report
}

// join has every member give up its log for a restore's epoch.
func (s *scene) join(restored backup.Report) {
	s.t.Helper()
	s.must(s.Join(s.patient(), restored.Epoch, s.members...))
}

// above is the flag that says how far versions have gone.
func (s *scene) above() string { return fmt.Sprint("--above=", s.latest) }

func founders(members ...*cluster.Node) (flag string) { return "--founders=" + nameList(members) }

func lost(members ...*cluster.Node) (flag string) { return "--lost=" + nameList(members) }

// recoverAlone recovers a member on the word, true or not, that every other is lost. Those that answer are still compared.
func (s *scene) recoverAlone(member *cluster.Node, flags ...string) backup.Report {
	s.t.Helper()
	return s.newEpoch(append([]string{"recover", "--dir", member.Dir, lost(s.membersBut(member)...)}, flags...)...)
}

func nameList(members []*cluster.Node) string {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	return strings.Join(names, ",")
}

func (s *scene) membersBut(some ...*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.members), func(n *cluster.Node) bool { return slices.Contains(some, n) })
}

func (s *scene) fails(words string, args ...string) {
	s.t.Helper()
	if _, err := s.tidemark(args...); err == nil || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("got error %v, want %q", err, words)
	}
}

func (s *scene) wipe(nodes ...*cluster.Node) {
	for _, n := range nodes {
		s.must(n.Wipe())
	}
}

func TestBackUpWriteRestoreAndWritePastTheOldHead(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	file, first := s.backup(), s.members[0]
	var ids map[uint64]string
	for round := range 2 { // The second time, from the same backup, with no trace of the first.
		undone := []string{s.add()}
		s.hasEverything()
		ids = s.idsAreUnique(ids)
		first.Kill()
		s.leader()
		s.fails("still has a quorum", "restore", file, "--dir", first.Dir)
		s.fails("still has a quorum", "restore", file, "--dir", t.TempDir(), "--name", first.Name)
		undone = append(undone, s.add(s.members[1:]...))
		s.must(s.WaitVersion(s.patient(), s.latest))
		kill(s.members...)
		if round == 1 {
			s.wipe(s.members...)
			kill(s.Nodes(cluster.Router)...)
		}
		report := s.newEpoch("restore", file, "--dir", first.Dir, "--name", first.Name, "--no-roll-forward")
		s.join(report)
		if want := []string{table + "/" + undone[0], table + "/" + undone[1]}; round == 0 &&
			(report.Newer == nil || !slices.Equal(report.Newer.Added, want)) {
			t.Fatalf("the report does not name %v: %+v", want, report.Newer)
		}
		s.segments = map[string]bool{"segment-1": true}
		s.start(s.All()...)
		for range 4 {
			s.add()
		}
		s.hasEverything()
		s.idsAreUnique(ids)
	}
}

func TestLossOfEveryDiskIsRolledForwardFromARouter(t *testing.T) {
	s := newScene(t, clustertest.Options{TLS: true})
	file := s.backup()
	s.add()
	s.apply(nil, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "segment-1"}})
	delete(s.segments, "segment-1")
	s.hasEverything()
	s.wipe(s.members...)
	s.start(s.members...)
	s.refuses("tidemark restore", s.members...)

	first := s.members[0]
	s.fails("stop it first", "restore", file, "--dir", first.Dir)
	first.Kill()
	report := s.newEpoch("restore", file, "--dir", first.Dir)
	if report.Using < s.latest || report.RoutersAsked != 2 || report.ServersAsked != 2 || len(report.Orphans)+len(report.Unheld) > 0 ||
		!slices.Equal(report.Newer.Removed, []string{table + "/segment-1"}) {
		t.Fatalf("after version %d, the report is %+v", s.latest, report)
	}
	s.start(first)
	// One segment went and another came, and no router knows whether that was a rebuild.
	_, err := s.through(first).Apply(s.patient(), client.Change{Ops: []client.Op{addOp("late")}})
	if !slices.Equal(report.Unsettled, []string{table}) || !strings.Contains(fmt.Sprint(err), "rebuilds_settled") {
		t.Fatalf("the report has %q unsettled, and a file that such a rebuild may have read got %v", report.Unsettled, err)
	}
	s.apply(nil, client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"rebuilds_settled": fmt.Sprint(report.Epoch)}})
	s.add()
	s.hasEverything()
}

func TestServersKeepTheSegmentsThatARestoreCannotRollForward(t *testing.T) {
	const grace = time.Second
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--grace=" + grace.String()}})
	file, later := s.backup(), s.add()
	s.apply(nil, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "segment-1"}})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, server := range s.Nodes(cluster.Server) {
			if held := slices.Collect(maps.Values(s.holdings(server))); len(held) != 1 || held[0].Name != later {
				return fmt.Errorf("%s holds %+v, want only %s", server.Name, held, later)
			}
		}
		return nil
	})
	s.wipe(slices.Concat(s.members, s.Nodes(cluster.Router))...)
	first := s.members[0]
	out, err := s.tidemark("restore", file, "--dir", first.Dir, "--name", first.Name, "--dry-run", s.above())
	if err != nil || !strings.Contains(out, table+"/"+later) || !strings.Contains(out, "No router was compared") {
		t.Fatalf("a dry run gave %v:\n%s", err, out)
	}
	s.fails("--above", "restore", file, "--dir", first.Dir, "--name", first.Name)
	report := s.newEpoch("restore", file, "--dir", first.Dir, "--name", first.Name)
	// With no times, it may have the rows of the one that was dropped.
	if len(report.Orphans) > 0 || len(report.Doubtful) != 1 || report.Doubtful[0].Name != later || len(report.Doubtful[0].Replicas) != 2 {
		t.Fatalf("the report names %+v, want %s on two servers", report.Holdings, later)
	}
	if !slices.Equal(report.Unheld, []string{table + "/segment-1"}) {
		t.Fatalf("the report gives %v as held by no server", report.Unheld)
	}
	s.start(s.All()...)
	s.apply(nil, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "segment-1"}})
	clear(s.segments)
	s.add()
	s.hasEverything()
	time.Sleep(3 * grace)
	for _, server := range s.Nodes(cluster.Server) {
		kept := false
		for _, h := range s.holdings(server) {
			kept = kept || h.Name == later && h.State == client.Orphan
		}
		if !kept {
			t.Errorf("%s no longer keeps %s: %v", server.Name, later, s.holdings(server))
		}
	}
	// An operator lets one copy go, and the report's line brings the segment back.
	if n, err := client.ReleaseOrphans(s.patient(), s.HTTP(), s.Node("server:0").URL); n != 1 || err != nil {
		t.Fatalf("released %d orphans: %v", n, err)
	}
	s.apply(nil, client.Op{Op: client.OpAdd, Segment: report.Doubtful[0]})
	s.segments[later] = true
	s.hasEverything()
}

func TestRecoverGoesOnWithoutADeadMember(t *testing.T) {
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--log-keep=4"}})
	dead, others := s.leader()
	ahead, behind := others[0], others[1]
	behind.Kill()
	for range 10 {
		s.add(dead)
	}
	kill(ahead, dead)
	s.start(behind, ahead)
	s.refuses("tidemark recover --dir "+ahead.Dir, ahead, behind)

	behind.Kill()
	s.fails(ahead.Name+" has a longer log", "recover", "--dir", behind.Dir)
	ahead.Kill()
	s.start(behind)
	s.recoverAlone(ahead, "--no-roll-forward") // No routers: the disk alone must have it all.
	s.start(ahead)
	s.add(others...)
	s.hasEverything()

	// Should the dead one return after all, it gives up the old epoch.
	s.start(dead)
	s.add(dead)
	s.hasEverything()
	if _, err := os.Stat(filepath.Join(dead.Dir, "etcd.set-aside")); err != nil {
		t.Errorf("its data was not kept: %v", err)
	}
}

func TestRunningMemberFollowsARecoveryFromTheLastDisk(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	survivor, rest := s.members[0], s.members[1:]
	s.hasEverything()
	rest[0].Pause() // It runs on afterwards, in the old epoch.
	survivor.Kill()
	s.wipe(rest[1])
	s.recoverAlone(survivor, "--routers", urls(s.Nodes(cluster.Router)), founders(rest[1]))
	s.start(survivor, rest[1])
	s.add(survivor)
	rest[0].Resume()
	// A base that was read from this member could be of the old epoch, which leaves the outcome unknown.
	version, err := s.through(rest[0]).Apply(s.patient(), client.Change{ID: "late", Base: new(s.latest), Ops: []client.Op{addOp("late")}})
	if s.must(err); version <= s.latest {
		t.Fatalf("version %d was issued after version %d", version, s.latest)
	}
	s.latest, s.segments["late"] = version, true
	s.hasEverything()
}

func TestRestoreGivesWayToChangesAcknowledgedAfterIt(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5})
	file, restored, others := s.backup(), s.members[0], s.members[1:]
	kill(s.members...)
	s.newEpoch("restore", file, "--dir", restored.Dir)
	s.start(others...)
	s.add(others...)
	s.start(restored)
	s.refuses("the restore is not applied", restored)

	// Neither a restart of one nor of all makes them give the change up.
	for _, restarted := range [][]*cluster.Node{others[:1], others} {
		kill(restarted...)
		s.start(restarted...)
		s.add(restarted...)
		if got := s.listed(restarted[0], table); len(got) != len(s.segments) {
			t.Fatalf("after a restart the store lists %v, want %v", got, s.segments)
		}
	}
	s.refuses("the restore is not applied", restored)

	// A recovery of one of the others starts an epoch that has everything.
	kill(s.members...)
	s.start(restored)
	s.recoverAlone(others[0], "--no-roll-forward")
	s.start(others[0])
	s.refuses("must be up to start the restored store", others[0])
	s.start(others[1:]...)
	s.add()
	s.hasEverything()
}

func TestRestoreNamesTheReplicasThatHaveMovedSinceTheBackup(t *testing.T) {
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--grace=1s"}})
	moved := client.Segment{Table: table, Name: "moved", Rows: 1, Replicas: []string{"server-000"}}
	s.apply(nil, client.Op{Op: client.OpAdd, Segment: moved})
	s.segments[moved.Name] = true
	s.hasEverything()
	file := s.backup()
	s.apply(nil, client.Op{Op: client.OpMove, Segment: client.Segment{Table: table, Name: moved.Name}, From: "server-000", To: "server-001"})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, h := range s.holdings(s.Node("server:0")) {
			if h.Name == moved.Name {
				return errors.New("the old replica is still loaded")
			}
		}
		return nil
	})
	kill(s.members...)
	out, err := s.tidemark("restore", file, "--dir", s.members[0].Dir, "--no-roll-forward", "--dry-run", s.above())
	if s.must(err); !strings.Contains(out, table+"/moved: server-001") {
		t.Fatalf("the report does not say where the segment is:\n%s", out)
	}

	// The report's line lists it where it is.
	report := s.newEpoch("restore", file, "--dir", s.members[0].Dir, "--no-roll-forward")
	if len(report.Moved) != 1 || len(report.Unheld)+len(report.Orphans) > 0 {
		t.Fatalf("the report is %+v", report.Holdings)
	}
	s.join(report)
	s.start(s.members...)
	s.apply(nil, client.Op{Op: client.OpReplicas, Segment: report.Moved[0]})
	s.hasEverything()
}

func TestARestoreNamesTheDropsThatItUndoesWhileServersStillHoldThem(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	thinned := client.Segment{Table: table, Name: s.add(), Replicas: []string{"server-001"}}
	file := s.backup()
	kill(s.Nodes(cluster.Router)...)
	s.apply(nil, client.Op{Op: client.OpDrop, Segment: client.Segment{Table: table, Name: "segment-1"}}, client.Op{Op: client.OpReplicas, Segment: thinned})
	clustertest.Eventually(t, clustertest.Patience, func() error {
		for _, server := range s.Nodes(cluster.Server) {
			for _, h := range s.holdings(server) {
				if h.Name == "segment-1" && h.State != client.Released {
					return errors.New("the servers have yet to hear of the change")
				}
			}
		}
		return nil
	})
	kill(s.members...)
	named := func(want ...string) {
		t.Helper()
		out, err := s.discardingOwnLog("restore", file, "--dir", s.members[0].Dir, "--dry-run", "--json", s.above())
		var report struct{ Dropped, Released []string }
		s.must(errors.Join(err, json.Unmarshal([]byte(out), &report)))
		if got := []string{strings.Join(report.Dropped, " "), strings.Join(report.Released, " ")}; !slices.Equal(got, want) {
			t.Fatalf("dropped and released are %q, want %q:\n%s", got, want, out)
		}
	}
	named(table+"/segment-1", table+"/"+thinned.Name)
	s.Node("server:0").Kill()
	named(table+"/segment-1", "")
}
