package member_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestMembersCutOffFromAnExternalEtcdHoldUpNoChange(t *testing.T) {
	etcd := membertest.PlainEtcd(t, 1)
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--etcd=" + etcd[0].URL}})
	leader, others := s.leader()
	for _, member := range others {
		s.must(member.Cut(consensus.ExternalClass))
	}
	s.add(leader)
	others[0].Kill()
	s.add(leader)
	s.must(others[1].Heal())
	s.add()
	s.hasEverything()
}

func TestARestoreRefusesWhileMembersServeThoughNoRouterNamesThem(t *testing.T) {
	etcd := membertest.PlainEtcd(t, 1)
	s := newScene(t, clustertest.Options{StoreFlags: []string{"--etcd=" + etcd[0].URL}})
	file := s.backup()
	_, others := s.leader()
	kill(append(s.Nodes(cluster.Router), others[0])...)
	s.add(others[1])
	s.fails("the store still has a quorum", "restore", file, "--dir", others[0].Dir, "--name", others[0].Name, s.above())
}
