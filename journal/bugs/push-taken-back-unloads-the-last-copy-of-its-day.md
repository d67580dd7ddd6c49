# A push that was taken back unloaded the last copy of its day

**Found by** a model-run tester.

**How it showed.** The live half's server lost its disk, and the day's push was then reverted. The history's copy, the last of those rows, was unloaded.

**Cause.** The ledger made the history succeed a live copy behind the boundary, and had no rule for the other direction.

**Fix.** History that is dropped past the boundary has the live segments of its time for successors, whether the boundary goes back in that version or an earlier one. A growing one must have read up to the drop. A compaction is left out, so that a stalled stream does not hold up the unloads of a synced folder.

**Test.** `TestACopyOfAPushThatIsTakenBackWaitsForTheLiveHalf`, and the two beside it.

**Cost.** The revert still passes, and that day is reported missing until the live copy is back or the push is made again.
