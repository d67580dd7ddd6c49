package holdings

import "time"

// beatSlot divides each second into the few moments at which servers beat. A member then wakes once for a whole slot's
// beats, where a wake-up for each would cost more than the beat. If clocks disagree, only that saving is lost.
const beatSlot = 50 * time.Millisecond

// UntilBeat returns the wait from one beat to the next, which is never over [BeatEvery].
func UntilBeat(now time.Time) time.Duration { return BeatEvery - now.Sub(now.Truncate(beatSlot)) }
