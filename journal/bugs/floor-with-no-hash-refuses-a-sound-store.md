# A floor with no hash refuses a sound store

**Found by** an independent, model-run tester.

**How it shows.** A router's folder is from a release whose floor had no hash, such as abcc96d, and its checkpoint is older than its floor. It refuses a sound store, and says which files to delete.

**Cause.** That floor is only a number, which any history may have reached. Only a checkpoint that is as new can lend it a hash.

**Not fixed.** To trust the number would give up the guard against a store that lost changes. Nothing else was tried.

**Test.** `TestAFollowerWithAnEarlierReleasesFloorPastItsCheckpointFollowsItsOwnHistory`, which is expected to fail.
