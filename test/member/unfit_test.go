package member_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

// A leader that stops picks its heir by raft's progress, which a damaged member keeps up with.
func TestAMemberThatCannotLoadItsLogDoesNotKeepTheLead(t *testing.T) {
	s := newScene(t, clustertest.Options{})
	name := s.add()
	s.hasEverything()
	_, others := s.leader()
	damaged := others[0]
	s.must(damaged.Terminate(s.patient()))
	path := filepath.Join(damaged.Dir, "etcd/member/snap/db")
	db, err := os.ReadFile(path)
	s.must(err)
	s.must(os.WriteFile(path, bytes.ReplaceAll(db, []byte(name), []byte(strings.ToUpper(name))), 0o600))
	s.start(damaged)
	s.givesReason(damaged, "loading the log again")

	reigns := func() int { return strings.Count(damaged.Tail(10_000), "leader="+damaged.Name) }
	for before := reigns(); reigns() == before; {
		leader, _ := s.leader()
		s.must(leader.Terminate(s.patient()))
		s.start(leader)
		s.must(leader.WaitReady(s.patient()))
	}
	s.add(slices.DeleteFunc(slices.Clone(s.members), func(n *cluster.Node) bool { return n == damaged })...)
}

func TestALeaderCutOffOnItsMemberPortGivesWayAndMarksNoServerDown(t *testing.T) {
	for name, cut := range map[string]func(s *scene, leader *cluster.Node){
		"inbound": func(s *scene, leader *cluster.Node) {
			for _, n := range s.All() {
				s.must(n.Cut(strings.TrimPrefix(leader.URL, "http://")))
			}
		},
		"outbound": func(s *scene, leader *cluster.Node) { s.must(leader.Cut(netx.Stores)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{})
			leader, others := s.leader()
			cut(s, leader)
			s.apply(others, client.Op{Op: client.OpServer, Server: "elsewhere", State: client.Up})
			if log := leader.Tail(10_000); strings.Contains(log, "a server is silent") {
				t.Errorf("it marked a server down:\n%s", log)
			}
			s.heal()
			s.add()
			s.hasEverything()
		})
	}
}

func TestALoneMemberOnAnExternalEtcdAcknowledgesChanges(t *testing.T) {
	etcd := membertest.PlainEtcd(t, 1)
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--etcd=" + etcd[0].URL}})
	leader, others := s.leader()
	kill(leader, others[0])
	s.add(others[1])
	s.hasEverything()

	// Being alone is no reason to doubt its own port.
	server := s.Node("server:0")
	server.Kill()
	clustertest.Eventually(t, clustertest.Patience, func() error {
		if !strings.Contains(others[1].Tail(10_000), "a server is silent") {
			return fmt.Errorf("%s is not marked down", server.Name)
		}
		return nil
	})
}
