package backup

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/store/log/changelog"
)

// dateSlack is how far two machines' dates may differ with neither being wrong.
const dateSlack = time.Minute

// aboveSlack is by how much [Options.Above] may fall short, since nobody need have seen a store's last versions.
// It is 13 days at 60 changes a second.
const aboveSlack = 1 << 26

// aboveLimit leaves room below 2^53 for over 60 more restores, however their margins fall.
const aboveLimit = consensus.EpochLimit - 1<<50

// nearVersions is an hour's worth. A date that is no further behind the versions has only been outrun by recent restores.
const nearVersions = uint64(time.Hour / time.Microsecond)

// checkAbove fails unless the operator has said how far versions have gone, and nothing in sight belies that.
//
// No node can say it. A restore takes only a backup and empty folders, so an earlier one may have left no trace on any that is in reach.
func checkAbove(above, inSight uint64) error {
	advice := fmt.Sprintf("If the store has not been restored or recovered since version %d, give --above %[1]d. "+
		"Otherwise give the last version that it is known to have issued since, such as the epoch that was printed then, "+
		"and name in --routers any router that served it, or its changes are undone", max(inSight, 1))
	switch {
	case above == 0:
		return fmt.Errorf("every node in reach may have missed an earlier restore, so say how far versions have gone. %s", advice)
	case inSight > above && inSight-above > aboveSlack:
		return fmt.Errorf("versions have gone far past %d, so that number is out of date. %s", above, advice)
	case above > max(aboveLimit, inSight+aboveSlack):
		return fmt.Errorf("versions end at 2^53, so --above %d would leave too few for later restores. %s", above, advice)
	}
	return nil
}

// newEpoch picks a first version and segment id above those seen.
//
// They come from the date if that is high enough, which keeps restores apart even if the operator has forgotten one:
// a store issues far fewer than 1,000 versions or 65,536 ids a millisecond. If it is behind the backup's, or behind
// what was seen, the numbers go on from those, by a margin. Part of that is random, or two such
// restores of one backup would issue the same numbers.
func newEpoch(now, taken time.Time, seenVersion, seenID uint64) (version, firstID uint64) {
	version, _ = numbersAt(now)
	// Servers know no versions, but an id from an earlier restore tells that restore's date.
	seenVersion = max(seenVersion, seenID/changelog.IDsPerMillisecond*1000)
	behind := taken.Sub(now) > dateSlack
	if behind {
		takenVersion, _ := numbersAt(taken)
		seenVersion = max(seenVersion, takenVersion)
	}
	switch {
	case version > seenVersion:
	case !behind && seenVersion-version < nearVersions:
		version = seenVersion + aboveSlack + rand.Uint64N(aboveSlack) // The date soon passes that, and orders restores again.
	default:
		version = seenVersion + 1<<32 + rand.Uint64N(1<<44)
	}
	return version, idAt(version)
}

// idAt returns the first segment id of an epoch. Each tells the other, so neither runs ahead by itself.
func idAt(epoch uint64) uint64 { return epoch / 1000 * changelog.IDsPerMillisecond }

func numbersAt(date time.Time) (version, id uint64) {
	version = uint64(max(date.UnixMilli(), 0)) * 1000
	return version, idAt(version)
}
