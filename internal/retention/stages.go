package retention

import (
	"time"

	"github.com/tidemark/tidemark/plan"
)

// StageOf returns which of a table's stages a segment with this end is in, at a date from [Now]. One that is
// growing, has no end, or ends before [Earliest] is in the first. With no stages it returns 0.
func StageOf(stages plan.Stages, end int64, now time.Time) (stage int) {
	for stage < len(stages)-1 && Earliest < end && end <= StageCutoff(stages[stage], now) {
		stage++
	}
	return stage
}

// StageCutoff is the latest end of the segments that have outlived a stage.
func StageCutoff(stage plan.Stage, now time.Time) int64 {
	return now.UnixMilli() - stage.Until.Milliseconds()
}
