# An import with an old base passed the rebuild of an empty day

**Found by** an independent, model-run tester. 31564537 has it too.

**How it showed.** A guarded rebuild that dropped nothing read a loader's file. The loader's base left the log, its import passed, and the rows counted twice.

**Cause.** Beyond the log, a file could add to any table that had lost no data.

**Fix.** Each listed add up to the table's last guarded rebuild counts as [a rebuild's output](import-adds-a-file-that-a-rebuild-read.md), unless an import made it. If the list does not reach the base, any such rebuild refuses the file.

**Test.** `TestAnImportAddsNoFileThatARebuildOfAnEmptyDayHasReadBeyondTheLog`.

**Cost.** With such a base, a plain add that came before a rebuild also bars a file of its own time.
