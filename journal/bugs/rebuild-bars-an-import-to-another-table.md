# A rebuild bars an import beside what its version merely added

**Found by** a model that tested [a fix](import-adds-a-file-that-a-rebuild-read.md) on real processes. That fix caused it.

**How it shows.** One version rebuilds a table, and only adds to another. An import that adds at that time in the second table gets 409, even with `force`.

**Cause.** `RebuiltInto` takes every sealed segment that such a version gives for part of the rebuild.

**Fix.** A segment counts only if it lies in a range that the version rebuilt in its table, or in one that got nothing in its own table, as when a backfill reads a live half.
A prune counts for all the time of each table from which it takes data. To limit that by time would miss a new day that it built from another loader's file.

**Test.** `TestARebuildBarsNoImportBesideWhatItsVersionMerelyAdded`, and `TestAnImportAddsNoFileThatWasRebuiltIntoAnotherTable` for the other side.

**Cost.** None.
