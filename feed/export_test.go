package feed

import (
	"log/slog"
	"time"
)

// Published is the current view, whether or not queries are held.
func (f *Feed) Published() *View { return f.published() }

// LogFromLoop, before Run, gives the feed a logger that can block its loop.
func (f *Feed) LogFromLoop(logger *slog.Logger) { f.cfg.Logger = logger }

// WaitForDisk, before Run, sets how long it waits for its disk as it ends.
func (f *Feed) WaitForDisk(patience time.Duration) { f.disk.patience = patience }

// AwaitDisk waits for the writes that Run left behind.
func (f *Feed) AwaitDisk() { f.disk.users.Wait() }

// BlockLoop stops the loop as it next publishes a view.
func (f *Feed) BlockLoop() (unblock func()) {
	f.recent.mu.Lock()
	return f.recent.mu.Unlock
}

// MarkedVersion is the version of the floor's mark.
func (f *Feed) MarkedVersion() uint64 { return f.published().status.Load().Floor.Mark.Version }
