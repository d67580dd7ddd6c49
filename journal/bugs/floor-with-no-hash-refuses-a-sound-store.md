# A floor with no hash refuses a sound store

**Found by** an independent, model-run tester.

**How it shows.** A router's folder is from a release whose floor had no hash, such as abcc96d, and its checkpoint is older than its floor. It refuses a sound store, and says which files to delete.

**Cause.** That floor is only a number, which any history may have reached. Only a checkpoint that is as new can lend it a hash.

**Fix.** No release that wrote such a floor recorded stints, and every later one does. So if the version is in a stint, it was lost and issued again. Otherwise a member vouches for it, unless its log has another hash at the router's checkpoint.

**Tests.** `TestAFollowerWithAnEarlierReleasesFloorPastItsCheckpointFollowsItsOwnHistory` and `TestAFloorWithNoHashStillGuardsAgainstALoss`.
The first had a store that recorded a stint under the floor, which no such release did. That is just how a loss looks, and had made a fix seem impossible.

**Cost.** If that early release itself lost the version and issued it again while the router was down, only the checkpoint can show it. That release would have followed too.
