# A rebuild bars an import beside what its version merely added

**Found by** a model that tested [a fix](import-adds-a-file-that-a-rebuild-read.md) on real processes. That fix caused it.

**How it shows.** One version rebuilds a table, and only adds to another. An import that adds at that time in the second table gets 409, even with `force`.

**Cause.** `RebuiltInto` takes every sealed segment that such a version gives for part of the rebuild.

**Open.** No fix was tried, for lack of time. It should judge each table and range by itself. The rule stays, since the bug that it closed doubled rows.

**Test.** `TestARebuildBarsNoImportBesideWhatItsVersionMerelyAdded`, which is expected to fail.
