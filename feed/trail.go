package feed

import (
	"io"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/feed/trail"
	"github.com/tidemark/tidemark/internal/protocol/feedwire"
)

const trailDir = "trail"

// openTrail returns nil for a follower that has no folder, that no restore would roll forward from, or whose old trail is in the way.
func (d *disk) openTrail() *trail.Trail {
	if d.cfg.Dir == "" || len(d.cfg.Tables) > 0 {
		return nil
	}
	t := trail.New(d.path(trailDir))
	if d.floor.Version > 0 {
		return t
	}
	// Only the floor keeps a follower to the history that its trail is of.
	if err := t.Clear(); err != nil {
		d.failures.Add(1)
		d.cfg.Logger.Warn("feed: keeping no trail, since an old one cannot be cleared", "error", err)
		return nil
	}
	return t
}

// keepTrail writes the trail as often as the floor, until stopped is closed.
func (f *Feed) keepTrail(stopped <-chan struct{}) {
	tick := time.NewTicker(writeFloorEach)
	defer tick.Stop()
	var warnedAt time.Time
	for last := false; !last; {
		select {
		case <-tick.C:
		case <-stopped:
			last = true
		}
		if err := f.trail.Flush(); err != nil && time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			f.disk.failures.Add(1)
			f.cfg.Logger.Warn("feed: cannot write the trail", "error", err)
		}
	}
}

// serveTrail hands over one part of the trail, up to the version that is served.
func (f *Feed) serveTrail(write func(*trail.Trail, io.Writer) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !feedwire.CheckIdentity(w, r, f.cfg.Identity) {
			return
		}
		if f.trail == nil {
			http.NotFound(w, r)
			return
		}
		_ = f.trail.Flush() // A full disk still has the earlier steps, and the caller checks what they add up to.
		if err := write(f.trail, w); err != nil {
			panic(http.ErrAbortHandler) // Or a trail that is cut short would end as a whole one does.
		}
	}
}
