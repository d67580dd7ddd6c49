# Two Pinot merges between requests dropped their rows

**Found by** an independent, model-run test.

**How it showed.** After the ideal state was fetched, Pinot merged two segments, and then merged the result. The import pruned the inputs and left out the last output: 5 rows for 35.

**Cause.** Each entry of the lineage was checked alone. The first passed since its output was replaced, and the second since its input was not listed.

**Fix.** The check follows the rows of listed segments through every completed replacement.

**Test.** `TestAChainOfMergesThatEndedAfterTheIdealStateIsRefused`.

**Cost.** One more pass over the lineage.
