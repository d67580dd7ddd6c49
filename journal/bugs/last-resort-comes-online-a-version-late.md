# A last resort came online one version late

**Found by** the project's own tests of growing replicas.

**How it showed.** A `server` op declared down the server of a growing segment's only current replica. For one version the segment had no usable replica, though a laggard was loaded.

**Cause.** Only the roster's own versions listed laggards online, and one followed the writer's.

**Fix.** The sequencer has the roster add the last resorts to the writer's delta. Bringing them online a version earlier was not chosen: queries would read a laggard beside a current replica, even if the change were then refused.

**Test.** `TestALastResortIsOnlineInTheVersionThatDeclaresTheBetterServerDown`, which also reverts that version, and `TestALastResortIsOnlineInTheVersionThatMovesTheBetterServerAway`, for a change of tier.

**Cost.** Such a change weighs the server's growing segments in the queue, and its line in the log has their replicas.

**In a table that the same change edits,** a last resort at first still took a second version. The roster now weighs laggards on a trial of the whole delta, with its settings and segments, and joins its edits to the writer's.
`TestALastResortIsOnlineInAVersionThatAlsoEditsItsTable` shows it. Such a change is applied twice in the queue. A table that switches generations in that version is still left to the next.
