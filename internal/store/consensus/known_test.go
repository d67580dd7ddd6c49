package consensus_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAFreshSnapshotOfARestoredDiskDoesNotFoundItsEpochAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.seed(0)
	rewind := s.copyDisk(0)
	// A disk's snapshot gives back the very same file, as a hard link does.
	seed, link := filepath.Join(s.configs[0].Dir, "seed"), filepath.Join(t.TempDir(), "seed")
	testkit.Check(os.Link(seed, link))
	s.start(0, 1)
	s.ready(0, 1)
	s.write(0)
	s.hasEverything(0, 1)
	s.stop(0, 1)

	rewind()
	testkit.Check(os.Rename(link, seed))
	s.start(0, 2)
	s.ready(0, 2) // A fix would refuse this start.
	var lost bool
	eventually(t, "a read", func(ctx context.Context) error {
		got, err := s.members[0].Client().Get(ctx, s.acked[0])
		lost = err == nil && len(got.Kvs) == 0
		return err
	})
	testkit.KnownBug(t, "within 15 minutes of a restore, a snapshot of its disk founds the store again, without an acknowledged write", lost)
}
