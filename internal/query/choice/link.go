package choice

import (
	"sync/atomic"
	"time"
)

const (
	// LeastLag is the least transit that counts against a link. Shorter ones are common
	// on a busy machine, and would decide between servers that answer in microseconds.
	LeastLag = 20 * time.Millisecond
	// mostLag is far more than it takes to be avoided, and fits 32 bits as microseconds.
	mostLag = time.Minute
	// A lag is believed for so many times its length, and at most for longestRest.
	lagLasts = 10
)

// Link is what a server cannot report: how long its requests and replies are on their way. It lags
// by the lesser transit of two slow round trips, of which the second is slow even without the time before
// the first ended. So a pause at either end is no lag, since the replies that it held up come together.
// Results that queue on a narrow link come one by one, and are.
// One quick round trip ends a lag.
//
// The zero value is a quick link. It is safe for concurrent use.
type Link struct {
	lag, last atomic.Int32 // in microseconds; last is zero unless the last round trip was slow
	// ended is when that round trip did, and until when the lag is no longer believed.
	ended, until atomic.Int64
}

// Travelled records a round trip that took so long, of which transit was spent outside the server.
func (l *Link) Travelled(now Instant, took, transit time.Duration) {
	if transit < LeastLag {
		l.last.Store(0)
		l.lag.Store(0)
		return
	}
	micros := int32(min(transit, mostLag).Microseconds())
	overlap := max(Instant(l.ended.Load())-(now-took), 0)
	if last := l.last.Load(); last == 0 || transit-overlap >= LeastLag {
		l.lag.Store(min(last, micros))
		l.last.Store(micros)
		l.ended.Store(int64(now))
		l.believe(now)
	}
}

// Quick reports whether the last round trip was, so that another such would be no news.
func (l *Link) Quick() bool { return l.last.Load()|l.lag.Load() == 0 }

// Lag is what the link adds to a request that is sent now.
func (l *Link) Lag(now Instant) time.Duration {
	if lag := l.lag.Load(); lag != 0 && now < Instant(l.until.Load()) {
		return time.Duration(lag) * time.Microsecond
	}
	return 0
}

// Tries reports whether a request that is sent now tries a link whose lag is no longer
// believed. It is then believed again, so that other queries wait for what this one finds.
func (l *Link) Tries(now Instant) bool {
	if l.lag.Load() == 0 || now < Instant(l.until.Load()) {
		return false
	}
	l.believe(now)
	return true
}

func (l *Link) believe(now Instant) {
	lag := time.Duration(l.lag.Load()) * time.Microsecond
	l.until.Store(int64(now + min(lagLasts*lag, longestRest)))
}
