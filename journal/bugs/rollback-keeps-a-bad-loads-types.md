# A rollback by an export kept a bad load's types

**Found by** an independent, model-run tester.

**How it showed.** A file made a column of integers text. After `import --prune` of an earlier export, `max(price)` was "9" in place of 100, with no mark.

**Cause.** An export has no columns, and nothing noted that a synced table had lost a file to another writer. A revert that keeps the columns for a later load has the same gap.

**Fix.** Either marks the table `behind`, in the version that takes the file. The next pass works the columns out again, and clears the mark. The store cannot, since it reads no files.

**Test.** `TestASyncedTableThatLosesAFileAndKeepsItsColumnsIsMarked`.

**Cost.** Answers warn until that pass, even if the columns were right.
