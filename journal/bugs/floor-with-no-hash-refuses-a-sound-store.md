# A floor with no hash refuses a sound store

**Found by** an independent, model-run tester.

**How it shows.** A router's folder is from a release whose floor had no hash, such as abcc96d, and its checkpoint is older than its floor. It refuses a sound store, and says which files to delete.

**Cause.** That floor is only a number, which any history may have reached. Only a checkpoint that is as new can lend it a hash.

**Fix.** No release that wrote such a floor recorded stints, and every later one does. So if the version is in a stint, it may have been lost and issued again. Otherwise a member vouches for it, unless its log has another hash at the router's checkpoint.

**Tests.** `TestAFollowerWithAnEarlierReleasesFloorPastItsCheckpointFollowsItsOwnHistory` and `TestAFloorWithNoHashStillGuardsAgainstALoss`.

**Open.** We had thought that no sound store has a stint under such a floor. But the router writes the floor, and the members, which are upgraded first, write the stints. A model showed that on real processes.
Such a router is still refused. It sends the same number and checkpoint as after a loss, to a store with the same stints, so to accept it would be to accept the loss.
`TestAFollowerWithAnEarlierReleasesFloorInAStintFollowsItsOwnHistory` is expected to fail.

**Cost.** If that early release itself lost the version and issued it again while the router was down, only the checkpoint can show it. That release would have followed too.
