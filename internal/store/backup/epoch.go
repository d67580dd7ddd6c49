package backup

import (
	"math/rand/v2"
	"time"
)

// dateSlack is how far two machines' dates may differ with neither being wrong.
const dateSlack = time.Minute

// newEpoch picks a first version and segment id above all issued before,
// including those of an earlier restore that nothing in reach remembers.
//
// The date does that: a store issues far fewer than 1,000 versions or 65,536
// ids a millisecond. If it is behind the backup's, or behind what was seen, it tells
// nothing. The numbers then go on from those, by a margin for what was not seen. Part of
// the margin is random, or two such restores of one backup would issue the same numbers.
func newEpoch(now, taken time.Time, seenVersion, seenID uint64) (version, firstID uint64) {
	version, firstID = numbersAt(now)
	// Servers know no versions, but an id from an earlier restore tells that restore's date.
	seenVersion = max(seenVersion, seenID>>16*1000)
	if taken.Sub(now) > dateSlack {
		takenVersion, takenID := numbersAt(taken)
		seenVersion, seenID = max(seenVersion, takenVersion), max(seenID, takenID)
	}
	if version <= seenVersion {
		version = seenVersion + 1<<32 + rand.Uint64N(1<<44)
	}
	if firstID <= seenID {
		firstID = seenID + 1<<38 + rand.Uint64N(1<<52)
	}
	return version, firstID
}

func numbersAt(date time.Time) (version, id uint64) {
	ms := uint64(max(date.UnixMilli(), 0))
	return ms * 1000, ms << 16
}
