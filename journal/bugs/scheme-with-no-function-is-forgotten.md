# A scheme with a count and no function was forgotten

**Found by** an independent, model-run test of imports from Pinot.

**How it showed.** A table that a plugin had partitioned had only `partition_count=4`. It was rebuilt under Murmur with the same count, and imported again. While that import ran, or if it was
interrupted, a route by key planned none of the plugin's 20,000 segments, and was complete. Importing an earlier export did the same for good.

**Cause.** `Layout.After` takes a function that joins an equal count for the name of the one in use. That is a writer's word in `table set`. Imports and reverts used the same rule for other segments.

**Fix.** `Layout.With` has no such exception, and is used wherever segments come back: by import, by revert, and when a revert restores a function. To take `/4` out of `partition_former` needs `force`, as for any scheme.
An import from Pinot names the function only after its segments, so keys are refused meanwhile. If a segment that its files lack stays, it adds the bare count to `partition_former`.

**Tests.** `TestSegmentsThatComeBackBringASchemeWithNoFunction`, `TestARevertThatBringsBackAFunctionAllowsForSegmentsWithoutIt`, `TestATableWithOnlyACountGetsItsFunctionAfterItsSegments` and
`TestAPinotImportNamesTheFunctionOnlyOfItsOwnSegments`.

**Not chosen.** Adding the bare count at every such import from Pinot. One that only adds `--table-config`, as the first import advises, would then never prune by key.

**Cost.** Segments that come back from before their function was named make keys read every partition, until `partition_former` is cleared. Segments that stay are counted over both halves of a Pinot table, so one half can cost the other its pruning.
