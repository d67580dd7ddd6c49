# An upsert table was served before it had its policy

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** Routes were complete and split a partition over two servers, for one version, or for good after Ctrl-C.

**Cause.** Settings were committed after the segments, since only a segment can make a table.

**Fix.** The policy, a changed scheme and a longer slack are committed first. A new table is made with them and one stand-in, which is
offline and matches every query. The real segment of that name replaces it in the import's one version.

**Tests.** `TestPinotsImportKeepsAnswersRight`, "no version serves an upsert table without its policy".

**Not chosen.** An empty table with the settings would give complete, empty answers meanwhile.

**Cost.** One more version, and a dry run before it. After an interruption, queries report the stand-in missing until the import is run
again.
