package roster

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/feed/bootclock"
	"github.com/tidemark/tidemark/internal/store/servers/copies"
	"github.com/tidemark/tidemark/internal/store/servers/ledger"
	"github.com/tidemark/tidemark/placement"
)

const (
	// rollEvery is how many segments are weighed between looks at the clock, and before the first roll is taken.
	rollEvery = 256
	// rollLife is how long a roll lasts. It leaves out the servers whose word may not.
	rollLife = 500 * time.Millisecond
	// rollRest spaces the rolls that do not last, since each holds the lock for about a millisecond.
	rollRest = 20 * time.Millisecond
)

// roll lists the servers that vouch for every sealed copy that is listed on them. With it, one pass can weigh millions
// of segments with no hold of the lock for each, which under load would take it minutes. See journal/twenty-million.md.
type roll struct {
	vouches []bool // By id.
	taken   bootclock.Instant
	// It stands only while these counts do.
	retractions, setbacks uint64
}

// evidenceOfMany is [Roster.evidenceAmong] for one pass, on one goroutine.
func (r *Roster) evidenceOfMany(counts func(placement.ServerID) bool) ledger.Evidence {
	var current roll
	weighed := 0
	vouches := func(id placement.ServerID) bool { return int(id) < len(current.vouches) && current.vouches[id] }
	return func(id placement.SegmentID, growing bool, replicas copies.Replicas) ledger.Reach {
		if weighed++; weighed%rollEvery == 0 {
			if age := bootclock.Now().Sub(current.taken); current.taken == 0 || age >= rollLife || age >= rollRest && !r.stands(&current) {
				current = r.takeRoll(counts)
			}
		}
		if !growing && r.stands(&current) && slices.ContainsFunc(replicas.Online, vouches) {
			return ledger.Whole
		}
		return r.evidenceAmong(id, growing, replicas, counts)
	}
}

func (r *Roster) stands(c *roll) bool {
	return c.retractions == r.retractions.Load() && c.setbacks == r.setbacks.Load()
}

func (r *Roster) takeRoll(counts func(placement.ServerID) bool) roll {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := roll{vouches: make([]bool, len(r.byID)), taken: bootclock.Now(), retractions: r.retractions.Load(), setbacks: r.setbacks.Load()}
	for id, s := range r.byID {
		left, _ := r.standsInFor(s)
		c.vouches[id] = left > rollLife && len(s.session.repairs) == 0 && counts(placement.ServerID(id)) && r.relyOn(s, c.taken)
	}
	return c
}
