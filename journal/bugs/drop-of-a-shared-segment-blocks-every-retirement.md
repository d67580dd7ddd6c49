# A drop of a shared segment made every retirement need force

**Found by** an independent, model-run test of the last-copy rule. a98e576 does not have it.

**How it showed.** A segment that both an external and a registered server listed was dropped. Retiring any registered server, even an empty one, then needed `force` while the table had a segment on unvouched external servers alone.

**Cause.** The drop labelled the table `entrusted`, since [a revert may bring the segment back on the external servers alone](revert-brings-back-an-external-server-without-its-label.md). The label named no segment.

**Fix.** The label holds the segments' names, as at most 16 ranges. Past that, the neighbours that begin most alike are joined. So it never loses a name and needs no rule for when it ends: its only error is to refuse.
A table that drops its oldest segments by the thousand covers none of its newer ones, if names sort by age.

The label now changes with each such drop, and any change to a server's record was a conflict for `if_version`, imports and reverts. A change to this label alone no longer is.

**Not chosen.**

- No label at a drop. Nothing else records that a registered server had the segment, so its last real copy could be retired without `force`.
- Removing the label after the grace period. A stopped server keeps its copy for longer.
- A bounded list of names or hashes. Retention would fill it within days, and it would then have to stand for the whole table.
- Recording the servers that listed it. That misses a copy which was unlisted already.

**Tests.** `TestADropOfASharedSegmentBlocksNoRetirement` and `TestSteadyDropsOfSharedSegmentsBlockNoRetirement` in `internal/store/ops`, `TestALabelLosesNoNameAndStaysSmall` and `TestCarryingATablesLabelIsNoChangeToAServer`.

**Cost.** A version that drops a shared segment carries one server's record, with up to 32 names for each such table. A change in flight that names that server is worked out again.

**Limit.** After more than 16 such drops in a table, a segment on external servers alone whose name lies between two of theirs may still make retiring need `force`, as with random names. `TestADropOfManySharedSegmentsBlocksNoRetirementOverANameBetweenThem` expects that.
