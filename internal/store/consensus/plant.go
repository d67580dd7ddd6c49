package consensus

import (
	"context"
	"io"
	"os"

	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// plant loads the seed into the log, unless the restore has been outlived.
func (m *Member) plant(ctx context.Context, log *changelog.Log) error {
	// Asked first as well, so that an outlived member's retries write nothing.
	if err := m.checkNotOutlived(ctx); err != nil {
		return err
	}
	seed, err := os.Open(m.folder.path(seedFile))
	if err != nil {
		return err
	}
	defer seed.Close()
	r := m.folder.read()
	// The log notes its head before it reads the seed, and fails if that then moves. A sequencer leaves
	// its stamp before it commits. So a change either moves the head, or shows in a check made here.
	return log.Restore(ctx, r.Epoch, r.Seed.FirstID, writerTo(func(w io.Writer) (int64, error) {
		if err := m.checkNotOutlived(ctx); err != nil {
			return 0, err
		}
		return seed.WriteTo(w)
	}))
}

type writerTo func(io.Writer) (int64, error)

func (f writerTo) WriteTo(w io.Writer) (int64, error) { return f(w) }
