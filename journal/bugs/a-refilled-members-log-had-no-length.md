# A refilled member's log had no recorded length

**Found by** one failure of `TestWipedMemberIsRefilledAfterRaftHasDroppedItsLog`.

**How it showed.** A wiped member was refilled, and stopped cleanly 30 ms after it first heard the leader. The store then restarted with another disk blank.
It waited for an operator, saying that the refilled log "may have lost its end unseen". Nothing was lost.

**Cause.** The [record of a log's length](../doubtful-disks.md) rose only with entries, and a snapshot from the leader is none. One entry nearly always follows it: etcd announces the member's address.
A stop before that entry left the record empty, and an empty record vouches for nothing. In a member that was only behind, the record stayed at the old end. That log was still vouched for if it then lost the snapshot.

**Proof.** With the leader dropping that announcement, the test failed in 4 runs of 4, with the same message. With the fix it passed in 34 of 34. Our first try delayed the snapshot, to put the announcement inside it. That changed nothing: the entry still came after.

**Fix.** The record rises with a snapshot too, once that is on disk. So the exception for snapshots in the mark of a stop is gone.

**Test.** `TestALogThatEndsInTheLeadersSnapshotIsMeasured`.

**A second way to the same wait.** One goroutine marked the log after a quorum read, and another let calls in after its own. So a refilled member could answer, stop cleanly, and have no mark.
With the first goroutine delayed, `TestARefilledMemberThatHasAnsweredCountsInAComparison` failed in 4 runs of 4. Now whichever is first marks the log, and with the same delay it passed in 30 of 30.
