# An idle partition blocks a hybrid table's pushes

**Found by** an independent, model-run test of hybrid tables. It is open.

**How it shows.** The halves are partitioned alike. One partition has a growing segment and no rows, so the history has nothing of it, and a sound push is refused.

**Cause.** The store does not know a growing segment's rows. An idle partition looks like one whose push was skipped, and to accept that would hide its rows.
An empty history segment for the partition lets the push through, as the refusal says.

**Test.** `TestAPushNeedsNoSegmentForAnIdlePartition` is expected to fail.
