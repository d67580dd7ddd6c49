package member_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

// routersHaveLatest checks promise 3 for the change acknowledged at that time.
func (s *scene) routersHaveLatest(acknowledged time.Time) {
	s.t.Helper()
	for _, router := range s.Nodes(cluster.Router) {
		for {
			asked := time.Now()
			status, err := router.Status(s.patient())
			if s.must(err); status.Version >= s.latest {
				break
			}
			if asked.Sub(acknowledged) > 2*time.Second {
				s.t.Fatalf("%s is at version %d, 2 s after %d was acknowledged", router.Name, status.Version, s.latest)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func TestLeaderDiesJustAfterAnAcknowledgement(t *testing.T) {
	for name, fail := range map[string]func(*scene, *cluster.Node){
		"killed": func(_ *scene, n *cluster.Node) { n.Kill() },
		"paused": func(_ *scene, n *cluster.Node) { n.Pause() },
		"cut":    (*scene).isolate,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{})
			for range 3 {
				leader, others := s.leader()
				s.add(leader)
				acknowledged := time.Now()
				fail(s, leader)
				s.routersHaveLatest(acknowledged)
				s.add(others...)
				s.routersHaveLatest(time.Now())
				leader.Resume()
				s.heal()
				s.start(leader)
				s.hasEverything()
			}
		})
	}
}

func TestRouterRestartedAgainstAnIsolatedMemberRefuses(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	isolated, others := s.leader()
	// It loses the other members, but still hears routers and believes that it leads.
	for _, m := range others {
		s.must(errors.Join(m.Cut(isolated.Name), isolated.Cut(m.Name, strings.TrimPrefix(m.URL, "http://"))))
	}
	s.add(others...)
	router := s.Node("router:0")
	s.must(router.Wipe()) // With no floor on disk, only the proof of freshness protects it.
	for _, m := range others {
		s.must(router.Cut(strings.TrimPrefix(m.URL, "http://")))
	}
	s.start(router)
	for refusals := 0; refusals < 60; time.Sleep(50 * time.Millisecond) {
		switch a, err := s.Router(0).Query(s.patient(), client.Query{Table: table, AllowPartial: true, TimeoutMS: 20}); {
		case a.Version != nil:
			t.Fatalf("the router answered from version %d, after %d: %+v", *a.Version, s.latest, a)
		case a.Status == client.Refused:
			refusals++
		case refusals > 0 || !router.Running():
			t.Fatal(err)
		}
	}
	s.heal()
	s.hasEverything()
}

// applyInBackground sends one change to one member until it is acknowledged.
func (s *scene) applyInBackground(member *cluster.Node, ops ...client.Op) (wait func()) {
	ctx, done := s.patient(), make(chan error, 1)
	var version uint64
	go func() {
		var err error
		version, err = s.through(member).Apply(ctx, client.Change{Ops: ops})
		done <- err
	}()
	return func() {
		s.t.Helper()
		s.must(<-done)
		s.latest = max(s.latest, version)
	}
}

func TestSequencerPausedBetweenLoadAndCommit(t *testing.T) {
	s := newScene(t, clustertest.Options{Nodes: map[string]cluster.NodeOptions{"server:1": {Flags: []string{"--load-delay=1s"}}}})
	leader, others := s.leader()
	wait := s.applyInBackground(leader, addOp("interrupted"))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if len(s.holdings(s.Node("server:0"))) < 2 {
			return errors.New("the quick server has not loaded it")
		}
		return nil
	})
	leader.Pause()
	ids := s.idsAreUnique(nil)
	s.add(others...)
	s.add(others...)
	leader.Resume()
	wait()
	s.segments["interrupted"] = true
	s.add(leader)
	s.hasEverything()
	s.idsAreUnique(ids)
}

func TestSequencerPausedWhileStaging(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	s.apply(nil, client.Op{Op: client.OpServer, Server: "elsewhere", State: client.Up})
	const size = 8000
	large := func(table string) (ops []client.Op) {
		for i := range size { // Names that do not compress: about 50 pieces in all.
			name := fmt.Sprint(i)
			for range 24 {
				name += rand.Text()
			}
			ops = append(ops, client.Op{Op: client.OpAdd, Segment: client.Segment{Table: table, Name: name, Replicas: []string{"elsewhere"}}})
		}
		return ops
	}
	leader, others := s.leader()
	logs, err := filepath.Glob(filepath.Join(leader.Dir, "etcd/member/wal/*.wal"))
	s.must(err)
	wal, err := os.Open(logs[0])
	s.must(err)
	defer wal.Close()

	wait := s.applyInBackground(leader, large("first")...)
	for start, ctx := make([]byte, 128<<10), s.patient(); !bytes.Contains(start, []byte("/piece/")); time.Sleep(200 * time.Microsecond) {
		_, err := io.ReadFull(io.NewSectionReader(wal, 0, int64(len(start))), start)
		s.must(errors.Join(err, ctx.Err()))
	}
	leader.Pause()
	s.apply(others, large("second")...)
	if n := len(s.listed(others[0], "first")); n == size {
		t.Log("the pause came after the commit")
	} else if n != 0 {
		t.Fatalf("%d of the change's %d segments are listed", n, size)
	}
	leader.Resume()
	wait()
	s.hasEverything()
	for _, m := range s.members {
		if first, second := len(s.listed(m, "first")), len(s.listed(m, "second")); first != size || second != size {
			t.Errorf("%s lists %d and %d segments, want %d of each", m.Name, first, second, size)
		}
	}
}

func TestExternalEtcdCarriesTheStoreThroughFaultsAndARestore(t *testing.T) {
	etcd := membertest.PlainEtcd(t, 3)
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--etcd=" + etcd[0].URL + "," + etcd[1].URL + "," + etcd[2].URL}})
	file := s.backup()
	leader, others := s.leader()
	s.must(leader.Wipe())
	s.add(others...)
	s.routersHaveLatest(time.Now())
	s.start(leader)
	etcd[0].Stop()
	s.add()
	s.routersHaveLatest(time.Now())
	s.hasEverything()

	// A restore gives way to what the others acknowledge before it is started.
	kill(s.members...)
	s.newEpoch("restore", file, "--dir", leader.Dir, "--name", leader.Name)
	s.start(others...)
	s.add(others...)
	s.start(leader)
	s.givesReason(leader, "the restore is not applied")
	s.add(others...)

	kill(s.members...)
	restore := []string{"restore", file, "--dir", leader.Dir, "--name", leader.Name}
	s.newEpoch(append(restore, "--no-roll-forward")...)
	s.start(leader)
	s.givesReason(leader, "--discard")
	status, err := leader.Status(t.Context())
	s.must(err)
	leader.Kill()
	report := s.newEpoch(append(restore, discardAdvice(status.Reason)...)...)
	s.start(leader)
	s.must(leader.WaitReady(s.patient()))
	s.start(others...)
	if s.add(); s.latest <= report.Epoch {
		t.Errorf("version %d is not in the epoch from %d", s.latest, report.Epoch)
	}
	s.hasEverything()
}
