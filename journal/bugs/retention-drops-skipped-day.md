# Retention dropped the only copy of a day that the history skipped

**Found by** an independent, model-run test of imports and the balancer.

**How it showed.** Live segments crossed midnight, and one day's push was skipped. Every later push was accepted. The day read as complete and empty, and retention dropped it.

**Cause.** Both guards asked whether the history *overlaps* a live segment. One millisecond shared with the day before was enough. A growing segment passed too, and partitions were ignored.

**Fix.** Ranges can prove a gap, so both guards look for one, in `hybrid.Cover`. Ranges cut tightly to their rows leave small holes at every push, so a hole is a gap from half the shorter
neighbour's length, or from 12 hours. Where the halves number their partitions alike, each partition is judged by itself.

**Considered.** Half the neighbour alone lets a skipped day through between two monthly segments, hence the 12 hours. With no tolerance at the history's two ends, a live range that was rounded
to the minute could never be joined to a history whose range was not.

**Tests.** `TestTheBoundaryPassesNoGapThatLiveRowsMayFill` and `TestRetentionDropsOnlyWhatIsDueAndSafeElsewhere`. The audit's model of refusals has the rule too, written another way.

**Cost.** Data with long quiet periods is refused until its history's ranges name whole periods, if a live range spans the quiet. A gap shorter than the tolerance, or inside one segment's range, cannot be seen.

A later model-run test pointed out that a partition with a growing segment and no rows that day makes a sound push need `force`. That placement is the same as a skipped partition's, so the refusal stays. It now says to add an empty segment.
