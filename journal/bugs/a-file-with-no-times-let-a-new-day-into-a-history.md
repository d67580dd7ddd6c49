# A file with no times let a new day into a history

**Found by** an independent, model-run tester.

**How it showed.** A pass of `sync` wrote a history's file of rows with no time again, and added a day that the stream had too. It passed, and the table had 73 rows for 49.

**Cause.** The file that went had no range, so it met every new segment. The count of rows was skipped for any segment with no end, though this one was sealed and stated its rows.

**Fix.** Only a growing segment, or one with no `rows`, is left uncounted. History with no range makes way for history with one only if the rows are the same.

**Test.** `TestHistoryWithNoRangeMakesWayForNoNewDay`.

**Cost.** To give such a file a range and change its rows at once needs a `backfill`.
