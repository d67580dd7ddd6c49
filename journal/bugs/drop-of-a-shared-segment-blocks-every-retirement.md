# A drop of a shared segment makes every retirement need force

**Open.** Found by an independent, model-run test of the last-copy rule. a98e576 does not have it.

**How it shows.** A segment that both an external and a registered server list is dropped. Retiring any registered server, even an empty one, then needs `force` while the table has a segment on unvouched external servers alone. `force` also skips the checks for real last copies, so drain first.

**Cause.** The drop labels the table `entrusted`, since [a revert may bring the segment back on the external servers alone](revert-brings-back-an-external-server-without-its-label.md). The label names no segment and is never removed. By reading, a drop or switch of the table sets it too.

**Weighed, and not built.**

- No label at a drop. Nothing else records that a registered server had the segment, so its last real copy could be retired without `force`.
- Removing the label after the grace period. A stopped server keeps its copy for longer.
- Recording the servers that listed it. That misses a copy which was unlisted already.

**Tried, and undone.** The label held the segments' names, as at most 16 ranges. It then changed with each such drop, and [each drop logged every table's label](each-drop-logged-every-tables-label.md).
It still refused over names that lay between the ranges' ends. Unreleased builds also disagreed about its value; a98e576 never reads the label.

**Test.** `TestADropOfASharedSegmentBlocksNoRetirement`, which expects the failure.
