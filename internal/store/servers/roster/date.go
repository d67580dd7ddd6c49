package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/protocol/holdings"
	"github.com/tidemark/tidemark/internal/store/upgrade"
)

// Date returns the present by the servers' clocks, which are what a growing replica's progress goes by. This member's own
// may be wrong by any amount, so it stands in only until some server has given its date. It takes no lock.
func (r *Roster) Date() time.Time {
	if zero := r.dateAtBoot.Load(); zero != 0 {
		return time.Unix(0, zero+int64(bootclock.Now()))
	}
	return time.Now()
}

// dateOf returns an earlier moment by the servers' clocks, in epoch milliseconds.
func (r *Roster) dateOf(moment time.Time) int64 { return r.Date().Add(-time.Since(moment)).UnixMilli() }

// noteDate takes a Beat or an Accept.
func (l *link) noteDate(m holdings.Message) {
	if m.Version != 0 {
		l.dateAtBoot.Store(int64(m.Version) + int64(l.Now()) - int64(bootclock.Now()))
	}
}

// agreeOnDate takes the median of the servers' dates, so that a few wrong ones change nothing. This member's breaks a tie.
// It also counts for each server of 0.7, which gives none. Otherwise the first server to be upgraded would decide alone.
func (r *Roster) agreeOnDate() {
	own := time.Now().UnixNano() - int64(bootclock.Now())
	var dates []int64
	for _, s := range r.servers {
		switch {
		case s.link == nil:
		case s.link.dateAtBoot.Load() != 0:
			dates = append(dates, s.link.dateAtBoot.Load())
		case s.link.peer.Format < upgrade.Format8:
			dates = append(dates, own)
		}
	}
	if len(dates) == 0 {
		return
	}
	if len(dates)%2 == 0 {
		dates = append(dates, own)
	}
	slices.Sort(dates)
	r.dateAtBoot.Store(dates[len(dates)/2])
}
