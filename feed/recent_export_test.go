package feed

import "time"

// KeepRecentFor replaces the age at which versions are let go. Call it before Run.
func (f *Feed) KeepRecentFor(d time.Duration) { f.recent.maxAge = d }
