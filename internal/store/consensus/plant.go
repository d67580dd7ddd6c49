package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// plant loads the seed into the log, unless that would undo changes which the operator has not seen.
func (m *Member) plant(ctx context.Context, log *changelog.Log) error {
	// Asked first as well, so that a refused member's retries write nothing.
	if err := m.checkDiscarded(ctx, log); err != nil {
		return err
	}
	seed, err := os.Open(m.folder.path(seedFile))
	if err != nil {
		return err
	}
	defer seed.Close()
	r := m.folder.read()
	// The log notes its head before it reads the seed, and fails if that then moves.
	// So a change either moves the head, or shows in a check made here.
	return log.Restore(ctx, r.Epoch, r.Seed.FirstID, writerTo(func(w io.Writer) (int64, error) {
		if err := m.checkDiscarded(ctx, log); err != nil {
			return 0, err
		}
		return seed.WriteTo(w)
	}))
}

// checkDiscarded fails unless the log ends at the seed's own position, or at the version that the operator gave up.
// A backup's position has no hash, so nothing shows that the log is of its history. Only an external etcd has a log by now.
func (m *Member) checkDiscarded(ctx context.Context, log *changelog.Log) error {
	seed := m.folder.read().Seed
	head, err := log.Head(ctx)
	switch {
	case errors.Is(err, changelog.ErrNoLog):
		return nil
	case err != nil:
		return fmt.Errorf("cannot tell what the restore would undo: %w. If that key is damaged, delete it", err)
	case head == seed.From || head.Version == seed.Discard:
		return nil
	}
	return fmt.Errorf("the log in etcd has changes up to version %d, and the restore keeps version %d, so the restore is not applied. "+
		"To undo the difference, stop every member, and run `tidemark restore` again with --discard %[1]d. "+
		"To go on without the restore, stop this member, rename %[3]s and start it again", head.Version, seed.From.Version, m.cfg.Dir)
}

type writerTo func(io.Writer) (int64, error)

func (f writerTo) WriteTo(w io.Writer) (int64, error) { return f(w) }
