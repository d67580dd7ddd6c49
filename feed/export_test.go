package feed

import "log/slog"

// Published is the current view, whether or not queries are held.
func (f *Feed) Published() *View { return f.published() }

// LogFromLoop, before Run, gives the feed a logger that can block its loop.
func (f *Feed) LogFromLoop(logger *slog.Logger) { f.cfg.Logger = logger }

// BlockLoop stops the loop as it next publishes a view.
func (f *Feed) BlockLoop() (unblock func()) {
	f.recent.mu.Lock()
	return f.recent.mu.Unlock
}

// MarkedVersion is the version of the floor's mark.
func (f *Feed) MarkedVersion() uint64 { return f.published().status.Load().Floor.Mark.Version }
