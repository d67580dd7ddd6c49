package backup

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// dateSlack is how far two machines' dates may differ with neither being wrong.
const dateSlack = time.Minute

// checkVersionsKnown is for a restore that no router and no operator has told how far versions have gone. The date alone
// cannot: if it is behind that of an earlier restore, the new versions would be lower.
func checkVersionsKnown(memberKnows bool, now time.Time, b Header) error {
	advice := fmt.Sprintf("Give --routers, or else --above with the highest version that this store has issued. "+
		"If it has not been restored or recovered since the backup, --above %d will do", max(b.Version, 1))
	switch {
	case !memberKnows:
		return fmt.Errorf("no router or member shows how far versions have gone, so the new ones could be lower than an earlier restore's. %s", advice)
	case b.Taken.Sub(now) > dateSlack: // The member may have missed that restore.
		return fmt.Errorf("this machine's date, %s, is before the backup's, %s, and no router shows how far versions have gone. %s",
			now.UTC().Format(time.RFC3339), b.Taken.Format(time.RFC3339), advice)
	}
	return nil
}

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
	// Likewise a version tells of ids that only absent servers have.
	seenVersion, seenID = max(seenVersion, seenID>>16*1000), max(seenID, seenVersion/1000<<16)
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
