# A miscounted summary held a sound Iceberg table for good

**Found by** an independent, model-run tester of [the check for cut lists](a-log-that-was-cut-short-passed-for-a-shorter-one.md). No release had it.

**How it showed.** A table whose `total-data-files` was once too high was refused as "cut short" at every later commit. 0.7 read it. Servers made the same check, so they could not load its files again.

**Cause.** A writer only adds to its parent's totals, so a miscount never ends. Until its pull request 1068, DuckDB's Iceberg extension added each delete file to `total-data-files` (`IcebergSnapshotMetrics::AddManifestFile`).
That is from its source. The extension was not run: a summary was edited, and pyiceberg then appended.

**Fix.** Data files are compared together with deletes. A snapshot is refused only if it lacks more files than its parent did. Servers make no such check, since they hold each file to its hash.

**Tests.** `TestAMiscountThatASnapshotInheritsIsNoSignOfACut`, `TestASummaryMayCountDeleteFilesAsDataFiles`, `TestOnceAParentHasExpiredOnlyServersReadAMiscountedSnapshot`.

**Cost.** Each commit of a miscounted table takes one more read, of its parent's list. A commit that makes the miscount worse, or whose parent has expired, still looks just like a cut. It holds the table until the next one.
