# Sound Pinot files were refused, with advice that could not help

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** A table called `merged_orders` was told to give the lineage that it had given. So was one with a merge left open, one of
whose inputs retention had deleted.

**Cause.** Any name that starts with `merged_` was taken for the merge task's. And any absent input was taken for a sign that the lineage
was older than the other files.

**Fix.** A merged name must have the task's whole form: level, time and table (`MergeRollupTaskGenerator`). An open merge is accepted while
the ideal state has any of its inputs, since Pinot deletes those of an ended one together. With none left the two cases look alike, and the
refusal says how to end the merge. The cases were built from Pinot's source at 210c295. No Pinot was run.

**Tests.** `TestATableMayBeCalledMerged` and `TestAMergeThatWasLeftOpenMayLoseAnInputToRetention`. `TestALackingFileIsNamedByItsRequest` has
a real merged name in place of `merged_1`.

**Cost.** None.
