# Segments that came back were pruned by another column

**Found by** a model's reading of the code, and then reproduced on a cluster.

**How it showed.** A table from Pinot went from partitions by `customer` to partitions by `region`, with the same function and count. An earlier export, or a revert, brought back the old segments and
left `partition_former` empty. So a region's hash chose among segments that were numbered by customer.

**Cause.** An export left out `x_pinot_partition_column`, and schemes were compared by function and count alone.

**Fix.** An export has the column. If it is not the table's, the segments' count goes in `partition_former` with no function, so keys read every partition. A revert follows the same rule.

**Test.** `TestSegmentsThatComeBackAreNotPrunedByAnotherColumn`.

**Limit.** Both the file and the table must name a column. Nothing else in the store says what keys are values of.

**Cost.** Each line of such a table's export is longer.
