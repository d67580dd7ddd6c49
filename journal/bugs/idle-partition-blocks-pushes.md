# An idle partition blocks a hybrid table's pushes

**Found by** an independent, model-run test of hybrid tables. It is open.

**How it shows.** The halves are partitioned alike. One partition has a growing segment and no rows, so the history has nothing of it, and a sound push is refused.

**Cause.** The store does not know a growing segment's rows. An idle partition looks like one whose push was skipped, and to accept that would hide its rows.
An empty history segment for the partition lets the push through, as the refusal says.

**Why no rule fixes it.** In one case partition 1 has never had a row, and the push must pass. In the other its first rows are in its growing segment, the batch has skipped them, and the push would hide them.
Both give the same segments and the same reports, since a growing replica reports a time and no count. The earlier pushes, which lacked the partition too, say nothing of today.
Only a count of rows from each engine would tell them apart. a98e576 accepts both, and hides the rows.

**Test.** `TestAPushNeedsNoSegmentForAnIdlePartition` is expected to fail.
