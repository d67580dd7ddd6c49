# A lone table that Pinot had emptied could not be pruned

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** Pinot had replaced all of a table's segments with an empty one. The import asked for `--prune`, and with it said that the file held no segments. The old rows stayed.

**Cause.** Files that gave no segment at all were taken for those of a failed request.

**Fix.** They empty the table if it has segments in Pinot, and each is replaced or has no rows. A view that is empty, or a table that is switched off, still changes nothing.

**Tests.** `TestALoneTableThatPinotEmptiedIsPruned`.

**Cost.** None. To run it again changes nothing, and fails with "holds no segments".
