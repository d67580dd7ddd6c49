package mirror

// A job that merges files changes a folder in two steps, and between them the folder has rows twice or not at all.
// Nothing in a folder says that a job is under way. So a pass waits before it publishes, and begins again if it sees a second step.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidemark/tidemark/internal/backoff"
	"github.com/tidemark/tidemark/internal/sql/source"
)

// patientTries is how many of a pass's tries wait. Later ones do not, so that a folder which never rests is still followed.
const patientTries = 4

// confirm waits, and then finds each of a pass's files again, unchanged. That proves that they were all there at one moment.
// A walk alone can find a moving file twice, or half of a folder and half of the one that was swapped for it.
func (p *pass) confirm(ctx context.Context, drops bool) error {
	if !backoff.Sleep(ctx, p.settle) {
		return ctx.Err()
	}
	entries, err := p.folder.Walk(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errUnsettled, err)
	} else if err != nil {
		return err
	}
	// A new file may have the rows of a dropped one. It holds up no pass that only adds.
	if drops && p.settle > 0 {
		if i := slices.IndexFunc(entries, p.cameLater); i >= 0 {
			return p.unsettledBy(entries[i].Name)
		}
	}
	w := &workshop{turns: p.reading}
	defer w.close()
	if _, err := p.read(ctx, w, slices.DeleteFunc(entries, func(e source.Entry) bool { return p.files[e.Name] == nil })); err != nil {
		return err
	}
	for _, was := range p.data {
		if now := p.files[was.Name]; now == nil || now.bytes != was.bytes {
			return p.unsettledBy(was.Name)
		}
	}
	return nil
}

// cameLater reports whether a file has appeared or grown since the pass's listing.
func (p *pass) cameLater(e source.Entry) bool {
	i, listed := slices.BinarySearchFunc(p.entries, e, byName)
	return mayBeData(e) && (!listed || p.entries[i].Size != e.Size)
}

func (p *pass) unsettledBy(name string) error {
	return fmt.Errorf("%w, such as %q", errUnsettled, p.folder.URI(name))
}
