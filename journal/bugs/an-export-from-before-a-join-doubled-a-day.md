# An export from before a join doubled a day

**Found by** an independent, model-run tester.

**How it showed.** An export from before `table convert`, or before a join, was imported to undo a later mistake. It needed no `force`, and the table had 250 rows for 150.

**Cause.** The halves had shared rows when the export was made, and nothing recorded when they became halves.

**Fix.** The store records that version. An older export needs `force` to change the data of either half.

**Test.** `TestAnExportFromBeforeAJoinNeedsForce`.

**Cost.** One fact for each hybrid table. A table that release 0.7 joined has none.
