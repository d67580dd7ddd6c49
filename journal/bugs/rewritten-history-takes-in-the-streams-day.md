# By segments, a rewritten file took in the stream's day

**Found by** an independent, model-run tester.

**How it showed.** A file lost an old day and gained the stream's: 400 rows for 300.

**Cause.** New history had only to meet the time of a segment that went, and rows were summed over the whole change.

**Fix.** History that replaces history alone may not reach past it into a time that the live half may have. Rows are compared among segments that overlap, and an empty file counts for nothing.

**Test.** `TestRowsEnterTheHistoryAsTheyLeaveTheLiveHalf`.

**Cost.** A compaction that widens its range needs `backfill`, [unless it only rounds an old period](sound-compactions-are-refused.md).
