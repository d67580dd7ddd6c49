# An import added a file that a rebuild had read

**Found by** an independent, model-run tester. 31564537 has it too.

**How it showed.** A loader noted its base and wrote a file. A guarded rebuild read that file and committed. The loader's import passed, and the rows counted twice.

**Cause.** Only what an import takes was held against rebuilds.

**Fix.** A new sealed segment is refused if it may share rows with one that a guarded rebuild has given since the base, or a prune that took data. Beyond the log, any guarded rebuild of the table counts.

**Test.** `TestAnImportAddsNoFileThatARebuildMayHaveRead`.

**Cost.** In a table with no ranges or partitions, [a guarded compactor](import-with-no-ranges-starves-beside-a-compactor.md) now bars imports that only add, too.

**A gap, since closed.** A prune left no record of its own, so it was missed if it committed during the import's last change. The store now records each table's last prune,
and the sequencer holds any change that has `if_version` against what later prunes gave. So an `add` gets 409 after a prune of its time, as after a guarded rebuild.
`TestAnImportAddsNoFileThatAnUnseenPruneHasRead` holds both. A prune that the last release's leader commits leaves no such record.
