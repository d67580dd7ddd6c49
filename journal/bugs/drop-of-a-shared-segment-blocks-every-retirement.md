# A drop of a shared segment makes every retirement need force

**Open.** Found by an independent, model-run test of the last-copy rule. a98e576 does not have it.

**How it shows.** A segment that both an external and a registered server list is dropped. Retiring any registered server, even an empty one, then needs `force` while the table has a segment on unvouched external servers alone. `force` also skips the checks for real last copies, so drain first.

**Cause.** The drop labels the table `entrusted`, since [a revert may bring the segment back on the external servers alone](revert-brings-back-an-external-server-without-its-label.md). The label names no segment and is never removed. By reading, a drop or switch of the table sets it too.

**Weighed, and not built.**

- No label at a drop. Nothing else records that a registered server had the segment, so its last real copy could be retired without `force`.
- Removing the label after the grace period. A stopped server keeps its copy for longer.
- Recording the segments' names, or the servers that had them. That is the likely fix, but the record needs a bound and a rule for when it ends. A mistake there loses a copy, whereas this bug only refuses.

**Test.** `TestADropOfASharedSegmentBlocksNoRetirement`, which expects the failure.
