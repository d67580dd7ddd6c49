package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// onLine is a log that calls do before each line that has this text, as its message or as a value.
type onLine struct {
	slog.Handler
	text string
	do   func()
}

func (h onLine) Handle(ctx context.Context, r slog.Record) error {
	found := r.Message == h.text
	for attr := range r.Attrs {
		found = found || attr.Value.String() == h.text
	}
	if found {
		h.do()
	}
	return h.Handler.Handle(ctx, r)
}

// loadsIn makes each start of a member's etcd from a comparison take so long.
func (s *store) loadsIn(i int, delay time.Duration) {
	cfg := &s.configs[i]
	cfg.Logger = slog.New(onLine{cfg.Logger.Handler(), "compared logs; starting", func() { backoff.Sleep(s.t.Context(), delay) }})
}

// stopWithOneLongestLog stops every member, and returns the one whose log has an entry that the others lack.
func (s *store) stopWithOneLongestLog() (longest int, others []int) {
	s.write(0)
	s.hasEverything(s.all()...)
	s.stop(s.all()...)
	consensus.LogAnEmptyEntry(s.configs[0].Dir)
	return 0, s.all()[1:]
}

func TestAStoreStartsThoughTheLongestLogLoadsSlowly(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	longest, others := s.stopWithOneLongestLog()
	s.loadsIn(longest, 5*time.Second)
	s.start(s.all()...)
	s.says(others[0], "store-0 is still loading")
	s.ready(s.all()...)
	s.hasEverything(s.all()...)
}

func TestFourMembersStartWithoutALongestLogThatNeverLoads(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	longest, others := s.stopWithOneLongestLog()
	s.loadsIn(longest, time.Hour)
	s.start(longest)
	s.says(longest, "must compare logs")
	s.start(others...)
	s.ready(others...)
	s.hasEverything(others...)
}

// The other two have no log, so no comparison can do without the slow one, though four members are up.
func TestFiveMembersWaitEverLongerForASlowLogThatTheyNeed(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	longest, _ := s.stopWithOneLongestLog()
	s.wipe(3)
	s.wipe(4)
	s.loadsIn(longest, 4*time.Second)
	s.start(s.all()...)
	s.ready(s.all()...)
	s.hasEverything(s.all()...)
}

func TestFourMembersCompareLogsWithoutOneWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	sick := (s.leader(s.all()...) + 1) % 5
	sound := slices.Delete(s.all(), sick, sick+1)
	defer s.members[sick].HangLog()()
	s.write(sound[0])
	s.stop(sound[:2]...)
	s.start(sound[:2]...)
	s.ready(sound...)
	s.hasEverything(sound...)
}

func TestAMemberReturnsBesideAFormerLeaderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	s := newStore(t, 5)
	eventually(t, "the first by name to lead", func(ctx context.Context) error {
		if leader := s.leader(s.all()...); leader != 0 {
			return fmt.Errorf("store-%d leads: %w", leader, s.members[leader].HandTo(ctx, "store-0"))
		}
		return nil
	})
	defer s.members[0].HangLog()()
	back := 1 + s.leader(1, 2, 3, 4)%4
	s.write(back)
	s.stop(back)
	s.start(back)
	s.ready(back)
	s.hasEverything(back)
	if listed := testkit.Must(consensus.List(t.Context(), http.DefaultClient, s.admin(back))); listed[0].Leader {
		t.Errorf("the members are listed as %+v", listed)
	}
}
