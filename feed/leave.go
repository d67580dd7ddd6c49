package feed

import (
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
)

// farewellTime is for a last report to leave before its session is closed. If it does not, writers only wait as for a lost session.
const farewellTime = 20 * time.Millisecond

// Leave has the feed refuse for good, and tell the members so, which frees their writers at once. Run must still be stopped.
//
// Internal use only.
func (f *Feed) Leave() {
	f.leave()
	time.Sleep(farewellTime)
}

// farewell is the loop's last step. It takes no further input, so nothing makes it serve again.
func (l *loop) farewell() {
	l.machine.Left(bootclock.Exact())
	<-l.ctx.Done()
}
