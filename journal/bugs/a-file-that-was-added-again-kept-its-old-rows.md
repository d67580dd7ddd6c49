# A file that was added again kept its old rows

**Found by** an independent, model-run tester.

**How it showed.** A job took a file out of an Iceberg table, wrote it again at the same size, and added it back. `sync` exited with 0, and a sum stayed 1003.25 where pyiceberg read 148.25.

**Cause.** A file was known by its path, size and count of rows. Both formats let a path be used again.

**Fix.** Its hash also has the id of the snapshot that added it, or Delta's `modificationTime`. So do those of its deletes.

**Test.** `TestAFileThatIsAddedAgainHasAnotherHash`, `TestFormerHashesStayUntilTheUpgradeIsFinishedAndThenGoInBatches`.

**Cost.** Hashes have [a new form](../what-names-a-lakes-file.md), so each file is loaded once more after the upgrade.
