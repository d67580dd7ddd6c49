package changelog

import "time"

// IDsPerMillisecond ties segment ids to the date. A restore begins at this many for each millisecond since 1970.
const IDsPerMillisecond = 1 << 16

const (
	// widestGap is used by a store that was never restored, whose ids are far behind the date.
	widestGap = 1 << 40
	// narrowestGap is a second's worth of ids. The least margin that a restore leaves holds 64 of them.
	narrowestGap = 1 << 26
)

// gapLimit bounds the random gap that follows count. A gap takes at most half of the ids that are
// left before the date's, since a later restore begins there and may not learn of the gap.
func gapLimit(count uint64, now time.Time) uint64 {
	ofDate := uint64(max(now.UnixMilli(), 0)) * IDsPerMillisecond
	room := max(ofDate, count) - count
	return min(max(room/2, narrowestGap), widestGap)
}
