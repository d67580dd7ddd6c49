package front

import "time"

// OverdueAt is what a sweep at that time would find. It must be called on the loop.
func (x *Exchange) OverdueAt(now time.Time) bool { return x.overdue(now) }
