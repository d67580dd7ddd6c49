# A revert brought back a column or a function, and keys skipped later segments

**Found by** an independent, model-run test of the fixes for [another column](export-is-pruned-by-another-column.md) and for [a scheme with no function](scheme-with-no-function-is-forgotten.md).

**How it showed.** A table from Pinot went from partitions by `customer` to partitions by `region`, or from Murmur to a plugin, and then got another segment. A revert of the change left that segment,
and no `partition_former`. A route for its key was complete without it.

**Cause.** A revert allowed for the current scheme only if it edited `partition_former`, and never compared columns. The store takes an equal count, or an equal function and count, for the same scheme.

**Fix.** A revert that changes a table's column, or gives a function to a bare count, adds the bare count to `partition_former`.

**Tests.** `TestARevertThatBringsBackAColumnAllowsForLaterSegments` and `TestARevertThatGivesAFunctionToACountAllowsForLaterSegments`.

**Cost.** After such a revert, keys read every partition until `partition_former` is cleared.

At first that held even if no segment had come. The store's record of each table's data now shows that none has, and a revert of the column alone then adds nothing (`TestARevertOfAColumnAloneKeepsPruning`).
Such an op is refused if anything in the table changes first, and is worked out again (`TestARevertOfAColumnAllowsForASegmentThatOvertakesIt`).

An independent test found that too generous, in two ways. Each left a table pruning by one column while its rows followed another, so a key would miss rows.

- An operator sets `partition_former`, renumbers the segments, names the new column, and clears `partition_former`. The segments then came *before* the version that is reverted.
- A growing segment gains rows with no change on record.

So the revert adds nothing only if the table ends as it was before: the same data, none of it growing, and the same settings for reading it.
