# A router whose folder was read-only did not start

**Found by** an independent, model-run test of the fixes to restores. The full disk and the hung one were its leads from reading.

**How it showed.** On a read-only file system with no floor, the router exited with "unlinkat .../trail: read-only file system".

**Cause.** A trail is cleared at a start with no floor, and a failure to clear it was fatal. Nothing in the folder is needed for a right answer, so no fault of it should be.

**Fix.** The router warns, and keeps no trail until its next start. Two other faults of that disk were mended with it:

- On a full disk each failed write began another file. Every file counts as a block, so empty ones pushed good ones out of the budget. A file that took no bytes is kept for the next write.
- A feed that was stopping waited without limit for its last writes. It waits 10 s. Queries did not wait for the disk.

**Tests.** `TestAFollowerStartsInAFolderThatItCannotWrite` and `TestADiskThatHangsStopsNeitherTheFeedNorItsShutdown` in `feed`, and `TestAFullDiskPushesNoStepOutOfATrail` in `internal/feed/trail`.

**Cost.** A write that hangs can outlast `Feed.Run`.

## A disk that hangs at the start

Such a router never became ready, since it waited for its floor or its checkpoint.

**Undone.** For a while it went on without its folder after 10 s. [That dropped the floor of a disk that was only slow](slow-start-drops-floor.md), which is worse. It waits, and logs why.
