# A revert doubled a reload, if the drop came with an add

**Found by** an independent, model-run tester.

**How it showed.** A prune dropped day 1 by mistake, and added day 3. Day 1 was loaded again under another name, and the prune was reverted. Day 1 counted twice.

**Cause.** Whatever a version added was taken to replace all that it dropped.

**Fix.** It replaces only the segments whose time it spans, in their table and partition (`premise.Unreplaced`).

**Test.** `TestARevertNoticesAReloadOfWhatItsVersionDroppedAndDidNotReplace`.

**Cost.** A revert of a swap sorts the ranges that it takes away.

**Limit.** The log has effects and not ops. So a new segment that spans the dropped one, as any with no range does, still passes for its compaction. Then only a reload that names the same data is noticed (`premise.Repeating`, `TestARevertDoublesNoReloadOfASegmentThatAnUnrelatedOneSpanned`). A `uri` or a `content` alone is not enough, since unrelated segments may share either. This costs one more pass over what comes back, if data has come since. To refuse beside any data of that time would refuse the revert of a true compaction after late rows.

**A second fix.** Two stated facts went unused. A swap that leaves fewer `rows` is no compaction. And a later segment with the same range, partition and `rows` is a reload, unless a `uri` or a `content` that both state tells them apart.
`TestARevertDoublesNoRowsThatACompactionLeftOutAndAWriterLoadedAgain` and `TestARevertDoublesNoReloadOfASpannedSegmentThatHasNoURIOrContent` hold those.
The revert of a roll-up now needs `force` after late rows. The first fix's test had late rows just like the dropped ones, and now gives them another count.

**Open.** As many other rows take the segment's place, or none are counted, and its own come back as other data. Those are the very requests of a true compaction and then late rows, whose revert the manual allows.
We built the rule that refuses both. It asked for `force` in each test of late rows, and would after any add in a table with no ranges. Operators would learn to give `force`, which also waives the last-copy rule.
`TestARevertDoublesNoReloadThatLooksLikeLateRowsAfterACompaction` is expected to fail.
