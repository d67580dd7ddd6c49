package feed

import (
	"context"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/placement"
)

// stay is a feed's time from its start, or from one ejection, until the next.
type stay struct {
	context.Context
	end context.CancelFunc
}

func newStay() *stay {
	ctx, end := context.WithCancel(context.Background())
	return &stay{ctx, end}
}

// Eject has a feed that still lacks a version close its sessions, and refuse until it has caught up as after a restart.
// The sessions close even while it applies a change, and its lease holds its queries meanwhile.
//
// Internal use only.
func (f *Feed) Eject(lacks placement.Version) {
	if f.published().state.Position.Version < lacks {
		f.cfg.Logger.Warn("feed: ejected, for holding up writers", "lacks", lacks)
		f.stay.Load().end()
	}
}

// heedEjection comes before each input, so that the machine never takes the closed sessions for a cut.
func (l *loop) heedEjection() {
	if l.stay.Load().Err() != nil {
		l.stay.Store(newStay())
		l.machine.Ejected(bootclock.Exact())
	}
}
