package keeper

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

// firstSilence is how long a member may at first send nothing of its file.
const firstSilence = 3 * time.Second

// impatient is the other members, of which none may hold up a fetch. One whose disk
// hangs stays in contact, since it answers all else from memory. It is for one goroutine.
type impatient struct {
	Peers
	logger *slog.Logger
	// silences counts the fetches given up since the last one that worked.
	// Each doubles the limit, so a member that is only slow has time enough in the end.
	silences int
}

func (p *impatient) Stream(ctx context.Context, name, path string, read func(io.Reader) error) error {
	watched, alive, stop := backoff.Watchdog(ctx, firstSilence<<p.silences)
	defer stop()
	err := p.Peers.Stream(watched, name, path, func(r io.Reader) error { return read(noticed{r, alive}) })
	switch cause := context.Cause(watched); {
	case err == nil:
		p.silences = 0
	case errors.Is(cause, context.DeadlineExceeded):
		p.silences++
		p.logger.Warn("a member does not send its checkpoint; check its disk", "from", name, "cause", cause)
		return cause
	}
	return err
}

// noticed calls alive at each read.
type noticed struct {
	io.Reader
	alive func()
}

func (n noticed) Read(p []byte) (int, error) {
	n.alive()
	return n.Reader.Read(p)
}
