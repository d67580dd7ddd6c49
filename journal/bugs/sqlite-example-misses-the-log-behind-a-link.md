# The SQLite example missed a write-ahead log behind a link

**Found by** an independent, model-run test.

**How it showed.** A segment's `uri` was a symbolic link to a database with committed rows in its log. A complete answer counted 100 of 150.

**Cause.** The example looked for the log beside the link. SQLite keeps it beside the target.

**Fix.** It resolves the link once, and both checks and copies that file.

**Test.** `TestTheSQLiteExampleHoldsOnlyFilesThatItCanQuery`.

**Cost.** None.
