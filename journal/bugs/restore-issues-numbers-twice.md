# A restore could issue versions and ids twice

**Found by** the project's own earlier runs, and stated as limits [here](../restore.md#the-numbers-of-a-new-epoch) and [here](../safe-return.md#cost).

## A date that is behind

**How it showed.** Two restores of one backup, on a machine whose clock starts from the same date at each boot, with nothing in reach that knew of the first.
Both began at the very same version and id.

**Cause.** The numbers came from the date, or if that was behind, from what was seen plus a fixed margin. Either way the same inputs gave the same epoch. A date before
the backup's own was not noticed.

**Fix.** The backup's date is a lower bound, and so are the epochs of members in reach. When the date is behind, the margin has a random part: up to 2^44 versions, and 2^52 ids.
Two such epochs of a million versions then overlap once in nine million times.

**Not chosen.** Refusing a date before the backup's. The backup's may be the wrong one, and in a container nobody can set the clock.

**What cannot be mended.** With no memory of the first restore and no clock, the second cannot know that it is the later one. Its numbers differ, but may be lower.
Routers that return with a higher floor then refuse to follow, and a third restore with them in reach mends that. A date that is behind, yet after the backup's, is not noticed;
it repeats numbers only if it falls within the span that the lost epoch used, which is one second for each million versions.

**Test.** `TestRestoresOnADateThatIsBehindShareNoVersionsOrIDs`, in `internal/store/backup`.

**Cost.** Such an epoch starts up to 200 days ahead of the date, so later restores rely on what they see for that long.

## A copy of the restored folder

**How it showed.** Restore one member of three, copy its folder, and start it with a second. Make a change, and stop both. Start the copy with the third, which had never joined.
They founded the same epoch again, without the change.

**Cause.** A restored epoch was founded by a bare quorum, since a recovery is often for want of a member.

**Fix.** A bare quorum is enough only for 15 minutes after the restore. Later it takes as many members as any comparison of logs, of which one must have been in an earlier founding.
If they cannot be had, the operator runs the command again, which makes another epoch.

**What cannot be mended.** Within those minutes, the copy and the member that never joined have exactly the disks of a true first start. No rule can admit one and
refuse the other, and refusing both would leave no way to go on without a dead member.

**Tests.** `TestOldCopyOfARestoredFolderDoesNotFoundItsEpochAgain` and `TestOldRestoreStartsOnceEveryMemberShowsThatItHasNotBegun`, in `internal/store/consensus`.
