# A table on both kinds of server needed force for unrelated changes

**Found by** an independent, model-run test of the fixes to imports and reverts. No release has it. It is fixed for imports, and open for reverts.

**How it showed.** An import that dropped nothing refreshed a segment on a registered server, and added one on an external server. It needed `force`. So did one revert of two unrelated versions:
an external segment's expiry, and a registered segment's add. `TestImportCommitsOnlyTheDifference` had the first case, until its new segment was given a registered server to make it pass.

**Cause.** [The check of small swaps](small-swap-skips-last-copy-rule.md) held each new name against all the data that goes in the change, including the old data of a name that stays.

**Fix.** In an import, a name that stays counts only if it gets fewer rows, since those may be going to the new name. A revert still counts every such name, because it may be undoing a merge.

**Tests.** `TestAnImportThatRefreshesAHotSegmentAndAddsAColdOneNeedsNoForce`. `TestImportCommitsOnlyTheDifference` has its segment on an external server alone again, and expects its dry run with `prune` to need `force`.

**Open.** The revert: `TestARevertOfUnrelatedVersionsInATieredTableNeedsNoForce` is expected to fail. The same two versions could be a swap made in two steps, whose revert gives up the last confirmed copy. To revert one version at a time needs no `force`.

**Cost.** An import that splits a segment is taken for a refresh if the name that stays states as many rows as before, or never stated any (`TestASmallSplitThatStatesNoRowsNeedsForce` is expected to fail). One that refreshes a segment to fewer rows, beside an unrelated external one, still needs `force`. So does a staged one.
