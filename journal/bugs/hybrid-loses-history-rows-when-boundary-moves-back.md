# A hybrid table lost rows of its history when the boundary moved back

**Found by** an independent, model-run test of streams.

**How it showed.** Retention left a ragged edge: one partition's segment straddled the boundary, and the other's were gone. A revert of the last push moved the boundary back a day, and 24 of 240 rows went missing.

**Cause, fix and cost** are those of [the guessed boundary](boundary-hides-rows.md). A drop that leaves a ragged edge raises `whole_from` to the end of what was dropped, at most to the boundary.

**Test.** `TestTheLiveHalfIsReadOnlyFromWhereItIsWhole`.
