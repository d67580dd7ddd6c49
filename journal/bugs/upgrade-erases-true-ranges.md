# The upgrade erased true ranges

**Found by** a model that tested [an earlier fix](old-segment-is-skipped-by-other-bounds.md).

**How it shows.** Under 31564537, a stream of seconds is given `columns --time ts`, which means milliseconds. Its sealed segments have true ranges, and say `unit=s`. The upgrade erased those ranges for good, so the segments were never skipped or expired.

**Cause.** Where a segment and its table disagreed, the leader guessed that the segment was wrong.

**Fix.** It takes the time out of the table's description, and touches no range. Statements then skip nothing by time, until `--time` is given again.
To pass over a mismatch of units alone was simpler, but statements would again have skipped rows.

**Test.** `TestASegmentThatTheLastReleaseCommittedIsNotSkippedByAnotherColumnsRange`.

**Cost.** Until then, each statement reads the whole table, and one on a hybrid table with such a half is refused. Partitions of another column or scheme are still taken away.
