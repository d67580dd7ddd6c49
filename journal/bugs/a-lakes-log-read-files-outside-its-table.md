# A lake's log read files outside its table

**Found by** an independent, model-run tester.

**How it showed.** The writer of one Delta table in a bucket committed the paths of another table's object, and of a file on the servers' disk. A token for that one table then read both.

**Cause.** Any absolute path in a log was opened, with the keys and rights of `sync` and the servers.

**Fix.** Every path of a log passes one check: data files, deletes, vectors, manifests and their lists. It must be in the folder that has the log, or in one given by `--allow-folder`. A path with `..` is refused, and a log in a bucket never names a disk. A segment's hash now says where each path leads, so a later commit cannot send a server elsewhere. [The design](../what-names-a-lakes-file.md).

**Test.** `TestADeltaLogReachesOnlyItsOwnFolderAndThoseThatAreAllowed`, `TestALogInABucketNeverReachesADisk`, `TestAnIcebergLogCannotClaimAnotherTablesLocation`, `TestALogThatLeavesItsFolderIsBehindUntilThatIsAllowed`.

**Cost.** A table with files elsewhere is `behind` until it gets the flag. Links on a disk are still followed. A segment that still has its hash from 0.7 is not tied to a place, apart from the rule for disks.
