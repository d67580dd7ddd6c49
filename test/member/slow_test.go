package member_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// ail keeps an ailment until the test ends.
func (s *scene) ail(cure func() error, err error) {
	s.t.Helper()
	s.t.Cleanup(func() { s.must(cure()) })
	s.must(err)
}

func (s *scene) congest(member *cluster.Node) { s.ail(member.Delay(1200 * time.Millisecond)) }

func (s *scene) slowDisk(member *cluster.Node) {
	if _, err := exec.LookPath("strace"); err != nil {
		s.t.Skip(err)
	}
	s.ail(member.SlowDisk(500 * time.Millisecond))
}

func (s *scene) starve(member *cluster.Node) { s.ail(member.Starve(490 * time.Millisecond)) }

// keepBusy sends changes and queries until the test ends, and fails it if a query is refused.
func (s *scene) keepBusy(through []*cluster.Node) {
	ctx := s.t.Context()
	var clients sync.WaitGroup
	s.t.Cleanup(clients.Wait)
	clients.Go(func() {
		for i := 0; backoff.Sleep(ctx, 50*time.Millisecond); i++ {
			change := client.Change{Ops: []client.Op{{Op: client.OpServer, Server: fmt.Sprint("elsewhere-", i), State: client.Up}}}
			if _, err := s.through(through...).Apply(ctx, change); err != nil && ctx.Err() == nil {
				s.t.Errorf("a change failed: %v", err)
				return
			}
		}
	})
	clients.Go(func() {
		for backoff.Sleep(ctx, 50*time.Millisecond) {
			if a, err := s.Router(0).Query(ctx, client.Query{Table: table, TimeoutMS: 5000}); a.Status != client.Complete && ctx.Err() == nil {
				s.t.Errorf("a query got %+v, %v", a, err)
				return
			}
		}
	})
}

func (s *scene) watchReigns() *cluster.Reigns {
	reigns, err := s.WatchReigns(context.Background())
	s.must(err)
	s.t.Cleanup(reigns.Stop)
	return reigns
}

// How soon is for the lab's drills to say.
func TestASlowLeaderIsReplacedForGoodWithNoQueryRefused(t *testing.T) {
	for name, slow := range map[string]func(*scene, *cluster.Node){"link": (*scene).congest, "disk": (*scene).slowDisk, "CPU": (*scene).starve} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, clustertest.Options{Fronts: true})
			leader, others := s.leader()
			reigns := s.watchReigns()
			s.keepBusy(others)
			slow(s, leader)
			clustertest.Eventually(t, 20*time.Second, func() error {
				if len(reigns.Seen()) == 1 {
					return errors.New("it keeps the lead")
				}
				return nil
			})
			time.Sleep(4 * time.Second)
			for _, reign := range reigns.Seen()[1:] {
				if reign.Leader == leader.Name {
					t.Errorf("%s led again: %v", leader.Name, reigns.Seen())
				}
			}
		})
	}
}

func TestALeaderThatStopsHandsOverToAQuickMember(t *testing.T) {
	s := newScene(t, clustertest.Options{Stores: 5, Fronts: true})
	_, others := s.leader()
	reigns, slow := s.watchReigns(), others[0]
	s.ail(slow.Delay(300 * time.Millisecond))
	time.Sleep(2 * time.Second)
	for range 6 {
		leader, _ := s.leader()
		s.must(leader.Terminate(s.patient()))
		s.start(leader)
		s.must(leader.WaitReady(s.patient()))
	}
	for _, reign := range reigns.Seen() {
		if reign.Leader == slow.Name {
			t.Fatalf("%s was given the lead: %v", slow.Name, reigns.Seen())
		}
	}
}

func TestAStoreWhoseMembersAreAllSlowKeepsItsLeaderAndSaysSo(t *testing.T) {
	s := newScene(t, clustertest.Options{Fronts: true})
	reigns := s.watchReigns()
	for _, m := range s.members {
		s.ail(m.Delay(250 * time.Millisecond))
	}
	for _, m := range s.members {
		s.givesReason(m, "the store is slow")
	}
	s.add()
	if seen := reigns.Seen(); len(seen) > 1 {
		t.Errorf("the lead moved: %v", seen)
	}
}
