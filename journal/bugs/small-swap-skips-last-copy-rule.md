# A small import, or a revert that reused a name, swapped data without the last-copy rule

**Found by** an independent, model-run test of imports and reverts. Release a98e576 has it.

**How it showed.** Without `force`, `import --prune` swapped 1,200 confirmed segments for 1,200 on an external server, and the only copies were unloaded. The same lines with
longer `uri`s were refused. The revert of a compaction that had kept one input's name did the same, or left the table on a server that was down. So did the revert of a move of rows between two tables.

**Cause.** Successors were judged only for a `replace` and a switch. A small import sends `put`s and `drop`s. A revert made a `replace` only of a drop and a name that returns, in one table.

**Fix.** The sequencer knows which changes belong to an import or a revert. `checkSwaps` (`ops/successors.go`) puts the net effect of each to [the one rule](replace-gives-up-usable-copy.md), table by table.
A new name succeeds all the data that goes. A name that gets other data succeeds the names that go, and is a `put` for its own. A line with every replica offline is judged only for confirmed copies,
since a Pinot re-import has one for each segment that no server has loaded yet. Two later corrections: [offline lines](one-online-line-lets-a-swap-drop-last-copies.md) and [refreshes](tiered-table-needs-force-for-unrelated-changes.md).

A revert of any size also needs `force` if what it undoes together drops a registered server's copies from a table that gets nothing back, and returns data to external servers alone in another (`bulk/table_swap.go`).

**Tests.** `TestASmallImportsSwapIsHeldToTheLastCopyRule` and `TestARevertOfASwapIsHeldToTheLastCopyRule`. `TestOrdinarySmallImportsAndTheirRevertsNeedNoForce` holds the other side.

**Not chosen.** To send a small import as a `replace` would change what a line with no servers means. To judge an import across tables would refuse a file that expires a segment of one table
and adds one to an unrelated table on external servers. A table that an import only prunes has plain drops, at any size.

**Cost.** In a table with both registered and external servers, a small job that gives up a registered copy and brings a segment on external servers alone needs `force`, even if the two are unrelated, as a large one does.
So does one that takes data which can be queried, and brings a segment whose servers are all down or outside the required zone or tier. A leader of release a98e576 does not make the check.
