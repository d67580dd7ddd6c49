package consensus_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

// threeOfFive is a store of three members, whose flags never name the two more
// that are not yet started.
func threeOfFive(t *testing.T) *store {
	t.Parallel()
	s := unstarted(t, 5)
	members, peers := maps.Clone(s.configs[0].Members), maps.Clone(s.configs[0].Peers)
	for i := 3; i < 5; i++ {
		s.wipe(i)
		delete(members, s.configs[i].Name)
		delete(peers, s.configs[i].Name)
	}
	for i := range 3 {
		s.configs[i].Members, s.configs[i].Peers = members, peers
	}
	s.start(0, 1, 2)
	s.ready(0, 1, 2)
	s.write(0)
	return s
}

func (s *store) address(i int) consensus.Address {
	cfg := s.configs[i]
	return consensus.Address{URL: cfg.Members[cfg.Name], PeerURL: cfg.Peers[cfg.Name]}
}

func (s *store) add(which ...int) {
	s.t.Helper()
	base := s.admin(0)
	for _, i := range which {
		s.start(i)
		eventually(s.t, "adding a member", func(ctx context.Context) error {
			return consensus.Add(ctx, http.DefaultClient, base, s.configs[i].Name, s.address(i))
		})
	}
}

func (s *store) remove(through, i int) {
	s.t.Helper()
	base := s.admin(through)
	eventually(s.t, "removing a member", func(context.Context) error {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		return consensus.Remove(ctx, http.DefaultClient, base, s.configs[i].Name)
	})
}

// By their flags and by one old disk, the first three are still the whole store.
func TestFoundersCannotOutvoteAWriteThatOnlyAddedMembersHold(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			s := threeOfFive(t)
			s.stop(1)
			damage := s.copyDisk(1)
			if disk == "empty" {
				damage = func() { s.wipe(1) }
			}
			s.start(1)
			s.ready(1)
			s.add(3, 4)
			s.stop(0, 2)
			s.write(3)
			s.stop(1, 3, 4)
			damage()

			s.start(0, 1, 2)
			s.refuses(0, 1, 2)
			s.says(1, "store-3")
			s.start(3)
			s.hasEverything(0, 1, 2, 3)
		})
	}
}

func TestOldDiskFindsAStoreWhoseOtherMembersAreAllNew(t *testing.T) {
	s := threeOfFive(t)
	s.add(3)
	s.stop(2)
	rewind := s.copyDisk(2)
	s.start(2)
	s.add(4)
	s.remove(2, 0)
	s.remove(2, 3)
	s.write(2)
	s.stop(0, 3, 2)
	rewind()
	s.configs[2].Members, s.configs[2].Peers = s.configs[4].Members, s.configs[4].Peers
	s.start(2)
	s.ready(2)
	s.stop(1)
	s.write(2)
	s.hasEverything(2, 4)
}

func TestRemovedMembersTakeNoPartAndMayJoinAgainEmpty(t *testing.T) {
	s := threeOfFive(t)
	s.add(3, 4)
	s.stop(4)
	s.remove(0, 4)
	s.remove(3, 3)
	s.write(0)
	s.start(4)
	s.says(3, "not one of the store's members")
	s.says(4, "not one of the store's members")

	// Three members again, so all three must compare logs, and two are a quorum.
	s.stop(0, 1, 2)
	s.start(0, 1)
	s.refuses(0, 1, 3, 4)
	s.start(2)
	s.ready(0, 1, 2)
	s.stop(2)
	s.write(0)
	s.start(2)
	s.ready(2)

	if err := consensus.Add(t.Context(), http.DefaultClient, s.admin(0), "store-4", s.address(4)); err == nil || !strings.Contains(err.Error(), "empty folder") {
		t.Errorf("adding a member with its old data gave %v", err)
	}
	s.stop(4)
	s.wipe(4)
	s.add(4)
	s.hasEverything(0, 1, 2, 4)
}

// Each round stops every member at a later moment of a change.
func TestChangeOfMembersThatIsCutShortEndsByItself(t *testing.T) {
	for _, after := range []time.Duration{30, 130, 230, 330} {
		t.Run(fmt.Sprint(after*time.Millisecond), func(t *testing.T) {
			s := threeOfFive(t)
			cutShort := func(ask func(ctx context.Context, base string) error, want int) {
				base := s.admin(0)
				eventually(t, "the change to begin", func(ctx context.Context) error {
					ctx, cancel := context.WithTimeout(ctx, after*time.Millisecond)
					defer cancel()
					err := ask(ctx, base)
					if names, _ := s.members[0].Names(); len(names) != want && !s.members[0].Moving() {
						return fmt.Errorf("it has not: %w", err)
					}
					return nil
				})
				s.stop(0, 1, 2, 3)
				s.start(0, 1, 2, 3)
				eventually(t, "the change to end", func(context.Context) error {
					if names, _ := s.members[1].Names(); len(names) != want || s.members[1].Moving() {
						return fmt.Errorf("the members are %v", names)
					}
					return nil
				})
				s.write(1)
				s.hasEverything(s.all()[:want]...)
			}
			s.start(3)
			cutShort(func(ctx context.Context, base string) error {
				return consensus.Add(ctx, http.DefaultClient, base, "store-3", s.address(3))
			}, 4)
			cutShort(func(ctx context.Context, base string) error {
				return consensus.Remove(ctx, http.DefaultClient, base, "store-3")
			}, 3)
		})
	}
}

func TestChangeOfMembersThatWouldWeakenTheStoreIsRefused(t *testing.T) {
	s := threeOfFive(t)
	base := s.admin(0)
	refused := func(words string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	add := func(at consensus.Address) error {
		return consensus.Add(t.Context(), http.DefaultClient, base, "store-3", at)
	}
	refused("between 3 and 7", consensus.Remove(t.Context(), http.DefaultClient, base, "store-2"))
	refused("no member named", consensus.Remove(t.Context(), http.DefaultClient, base, "store-9"))
	refused("in use by store-1", add(s.address(1)))
	refused("start store-3 first", add(s.address(3)))
	s.start(3)
	s.stop((max(s.leader(0, 1, 2), 1) % 2) + 1) // A follower, and not the one that is asked.
	refused("must be ready", add(s.address(3)))
	if names, _ := s.members[0].Names(); !slices.Equal(names, []string{"store-0", "store-1", "store-2"}) {
		t.Errorf("the members are %v", names)
	}
	testkit.Must(s.members[0].Client().Put(t.Context(), "key", "value"))
}

func TestRestoreTakesItsMembersFromTheFlagsAgain(t *testing.T) {
	s := threeOfFive(t)
	s.add(3, 4)
	s.stop(s.all()...)
	s.seed(0, "store-1")
	s.join(1)
	s.start(0, 1)
	s.ready(0, 1)
	if names, _ := s.members[1].Names(); len(names) != 3 {
		t.Errorf("the members are %v", names)
	}
}
