# An answer's rows depended on which replica of a growing segment was read

**Found by** an independent, model-run tester.

**How it showed.** A `put` corrected a growing segment's `rows` from 5 to 500, and added a replica. One version then gave both 5 and 500.

**Cause.** Servers sum the rows that they were given at the load, and a new estimate reloads nothing.

**Fix.** For a reply that covers a growing segment, the router sums the rows that its own version lists (`scatter.Run.ListedRows`). That needs nothing of servers.

**Test.** `TestRowsFollowTheVersionWhateverAReplicaWasToldOfAGrowingSegment`.

**Cost.** A query that reads a growing segment scans its matches in that table once more.
