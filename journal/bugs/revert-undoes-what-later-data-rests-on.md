# A revert undid settings that later data rested on

**Found by** models' reading of the code. The tests below first showed both cases.

**How it showed.** A forced revert of two changes of a partition count, 8 to 16 to 32, left out 16 from `partition_former`, so queries by key would skip segments written in between.
And reverting a late row's commit removed the `whole_from` that the store had written with it, though the segment was kept. That hides the history's rows.

**Cause.** A revert set each setting back by itself, as if only writers' choices were in them. These two record facts about the segments.

**Fix.** A revert never takes a scheme out of `partition_former`. It does not lower or remove a `whole_from` that changed in one version with segments, unless it undoes the join itself.

**Tests.** `TestARevertForgetsNoSchemeThatLaterSegmentsMayFollow` and `TestARevertDoesNotTakeALiveTableForWholeFromEarlier`.

**Cost.** Both may stay more cautious than need be, until a writer sets them.
