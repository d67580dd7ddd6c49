package consensus_test

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/store/backup"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestTheOldFlagsOfARecoveredMemberDoNotBecomeTheStores(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.write(0)
	s.hasEverything(s.all()...)
	s.stop(s.all()...)
	s.wipe(1)
	s.wipe(2)
	s.start(1, 2)
	s.says(1, "no member in reach has any data")
	s.says(2, "no member in reach has any data")
	testkit.Must(s.recover(0, backup.Options{}))

	current := s.configs[0]
	s.configs[0].Members, s.configs[0].Peers = maps.Clone(current.Members), maps.Clone(current.Peers)
	for _, name := range []string{"store-8", "store-9"} { // They were removed long ago.
		gone := freeAddress(t)
		s.configs[0].Members[name], s.configs[0].Peers[name] = gone.URL, gone.PeerURL
	}
	s.start(0)
	s.says(1, "restart whichever has old flags")
	s.says(2, "restart whichever has old flags")

	s.stop(0)
	s.configs[0] = current
	s.start(0)
	s.ready(s.all()...)
	s.acked = nil // A recovery keeps only the placement.
	s.stop(2)
	s.write(1) // With five voters, two would be too few.
	s.hasEverything(0, 1)
}
