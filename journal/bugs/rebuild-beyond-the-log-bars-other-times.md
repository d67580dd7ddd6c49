# A rebuild beyond the log barred imports of other times

**Found by** a model that tested [a fix](import-adds-a-file-that-a-rebuild-read.md) on real processes. That fix caused it.

**How it showed.** A table only gained days, one of them under `unchanged_since`. An import of another day got 409 if it had no base, or if its base had left the log and its day had an earlier plain add.

**Cause.** The store recorded only a table's last rebuild, so any earlier add might have been one.

**Fix.** It lists the versions and ranges of each table's rebuilds. Past eight, the two oldest entries become one. A rebuild that gave its rows to another table now counts too, which it did not beyond the log.

**Test.** `TestARebuildBeyondTheLogBarsOnlyItsOwnTime`, `TestARebuildBarsAFileWithNoBaseOnlyAtItsOwnTime` and `TestARebuildIntoAnotherTableIsRememberedBeyondTheLog`.

**Cost.** By arithmetic, a version with a guarded rebuild carries about 150 bytes more. A plain add within the versions and the range of a merged entry still passes for a rebuild.
