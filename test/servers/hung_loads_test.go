package servers

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// startPicking has the store pick so many servers for a segment. Changes would wait for longer than a test does.
func startPicking(t *testing.T, servers, replicas int) *scene {
	t.Parallel()
	s := &scene{t: t, Cluster: clustertest.Start(t, clustertest.Options{Servers: servers, StoreFlags: []string{"--confirm-timeout", "10m"}})}
	clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpAdd, Segment: segment(100)},
		client.Op{Op: client.OpTable, Segment: client.Segment{Table: table}, Settings: map[string]string{"replicas": fmt.Sprint(replicas)}})
	return s
}

// add returns a new segment as it is listed once one attempt has been acknowledged.
func (s *scene) add(n int, servers ...int) client.Segment {
	s.t.Helper()
	added := segment(n, servers...)
	if status, reply := s.attempt(client.Op{Op: client.OpAdd, Segment: added}); status != http.StatusOK {
		s.t.Fatalf("the add gave %d %s", status, reply)
	}
	all, _ := s.placement()
	return all[slices.IndexFunc(all, func(seg client.Segment) bool { return seg.Name == added.Name })]
}

func TestAnotherServerIsPickedForOneWhoseLoadsHang(t *testing.T) {
	for _, replicas := range []int{1, 2} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			s := startPicking(t, replicas+1, replicas)
			s.delayLoads(0, time.Hour)
			for n := range 12 {
				if seg := s.add(n); len(seg.Replicas) != replicas || len(seg.Offline) > 0 {
					t.Errorf("%s is online on %v, and offline on %v", seg.Name, seg.Replicas, seg.Offline)
				}
			}
		})
	}
}

func TestAServerWhoseLoadsHangIsListedOfflineIfThereIsNoOther(t *testing.T) {
	s := startPicking(t, 3, 3)
	s.delayLoads(0, time.Hour)
	s.must(is("offline", s.add(0).Offline, "[server-000]"))
}

func TestASlowServerIsWaitedForIfItIsNamedOrIsTheOnlyOne(t *testing.T) {
	s := startPicking(t, 2, 1)
	s.delayLoads(0, 2*time.Second)
	s.must(is("online", s.add(0, 0, 1).Replicas, "[server-000 server-001]"))
	clustertest.Apply(t, s.Cluster, client.Op{Op: client.OpServer, Server: name(1), State: client.Draining})
	s.must(is("online", s.add(1).Replicas, "[server-000]"))
}

func TestNoCopyIsWastedWhenAllLoadsAreSlow(t *testing.T) {
	s := startPicking(t, 4, 2)
	for server := range 4 {
		s.delayLoads(server, time.Second+time.Duration(server)*400*time.Millisecond)
	}
	s.must(is("offline", s.add(0).Offline, "[]"))
	time.Sleep(3 * time.Second)
	s.must(is("copies of both segments", len(slices.Concat(s.holds(0), s.holds(1), s.holds(2), s.holds(3))), "4"))
}
