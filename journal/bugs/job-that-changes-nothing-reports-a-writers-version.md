# An import that changed nothing reported another writer's version

**Found by** a model's reading of the code, and then reproduced on a cluster.

**How it showed.** An import found nothing to do, and said "Done at version N". `revert N` then dropped a segment that another writer had added. A revert with nothing to do reported its version in the same way.

**Cause.** Such a job reported the version that it had compared with.

**Fix.** It reports [the empty version that it makes](repeated-import-is-acknowledged-before-routers-have-it.md). To revert that undoes nothing.

**Test.** `TestAJobThatChangesNothingReportsItsOwnVersion`. `TestImportCommitsOnlyTheDifference`, in `test/store` and `test/cli`, and `TestRevertUndoesAMassDropAndKeepsLaterChanges` asserted the old version, and now assert the empty one.

**Cost.** A program cannot tell from the version that an import changed nothing. `committed` says so.
