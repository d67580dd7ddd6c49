# Renamed temporary files stopped an append-only table

**Found by** an independent, model-run tester.

**How it showed.** In a folder of 20,000 files whose writers renamed `NAME.parquet.tmp` 20 times a second, the table gained none of 598 files in 30 s.

**Cause.** A walk failed if any name went between its folder's reading and its own `stat`.

**Fix.** A plain file may go then, as it may a moment earlier, so long as its folder is still the same one.

**Test.** `TestAFileMayGoDuringAWalkButItsFolderMayNot`.

**Cost.** None.
