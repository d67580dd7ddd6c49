package consensus_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/consensus/membertest"
)

func TestAMemberWhoseReportIsLateIsNotTakenForStopped(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	fresh := membertest.Configs(t, 3)[2]
	to := consensus.Address{URL: fresh.Members["store-2"], PeerURL: fresh.Peers["store-2"]}
	gate := s.configs[0].Network.Gate()
	gate.Set("store-2")
	defer time.AfterFunc(2*time.Second, func() { gate.Set() }).Stop()
	if err := consensus.Replace(t.Context(), http.DefaultClient, s.admin(0), "store-2", to); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("got %v", err)
	}
}

func freeAddress(t *testing.T) consensus.Address {
	fresh := membertest.Configs(t, 1)[0]
	return consensus.Address{URL: fresh.Members[fresh.Name], PeerURL: fresh.Peers[fresh.Name]}
}

func TestRemovalBesideAReplacementLeavesNoVoterWithoutASeat(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	s.write(0)
	s.stop(4)
	s.write(0)
	base, to := s.admin(0), freeAddress(t)
	removing, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for consensus.Remove(removing, http.DefaultClient, base, "store-3") != nil && backoff.Sleep(removing, 5*time.Millisecond) {
		}
	}()
	s.replace(0, "store-4", to)
	stop()
	<-stopped
	s.write(0)
	if names, _ := s.members[0].Names(); len(names) != 5 || s.members[0].Moving() {
		t.Fatalf("a removal began while store-4 was not ready: the members are %v", names)
	}

	s.move(4, to)
	s.start(4)
	s.remove(0, 3)
	s.stop(3, 2)
	s.write(4)
	s.hasEverything(0, 1, 4)
}

func TestFullStoreReplacesAMember(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3, func(cfg *consensus.Config) { cfg.QuotaBytes = 1 << 20 })
	s.write(0)
	s.stop(2)
	s.overfill(func(i int) string { return fmt.Sprint("filler-", i) })
	to := freeAddress(t)
	s.replace(0, "store-2", to)
	if got := s.members[0].URL("store-2"); got != to.URL {
		t.Errorf("store-2 is at %s", got)
	}
}
