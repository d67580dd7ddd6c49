# A restore could issue versions and ids twice

**Found by** the project's own earlier runs, and stated as limits [here](../restore.md#the-numbers-of-a-new-epoch) and [here](../safe-return.md#cost).

## A date that is behind

**How it showed.** Two restores of one backup, on a machine whose clock starts from the same date at each boot, with nothing in reach that knew of the first.
Both began at the very same version and id.

**Cause.** The numbers came from the date, or if that was behind, from what was seen plus a fixed margin. Either way the same inputs gave the same epoch. A date before
the backup's own was not noticed.

**Fix.** The backup's date is a lower bound, and so are the epochs of members in reach. When the date is behind, the margin has a random part: up to 2^44 versions, and 2^52 ids.
Two such epochs of a million versions then overlap once in nine million times.

Such numbers differ from an earlier restore's, but may be lower. So a date before the backup's is refused unless a router says how far versions have gone. The backup's date may be the wrong one, and
in a container nobody can set the clock, so `--overrule` goes on. `TestARestoreThatSeesNoRouterRefusesADateBeforeItsBackups` shows that.

**What cannot be mended.** A date that is behind, yet after the backup's, with nothing in reach that knows of the first restore. The command then has exactly the inputs of a first restore made on that date, and to refuse those is to refuse every restore.
Nor can other numbers help. Swap the order of the two restores, and each has the inputs that it had before, so each gives the same numbers: one of the two orders goes down.
Routers that return with a higher floor refuse to follow, and a third restore with them in reach mends that. Numbers repeat only if the date falls within the span that the lost epoch used, which is one second for each million versions.
`TestASecondRestoreOnAWrongDateAfterItsBackupsStartsAboveTheFirst` is expected to fail.

**Test.** `TestRestoresOnADateThatIsBehindShareNoVersionsOrIDs`, in `internal/store/backup`.

**Cost.** Such an epoch starts up to 200 days ahead of the date, so later restores rely on what they see for that long.

## A copy of the restored folder

**How it showed.** Restore one member of three, copy its folder, and start it with a second. Make a change, and stop both. Start the copy with the third, which had never joined.
They founded the same epoch again, without the change.

**Cause.** A restored epoch was founded by a bare quorum, since a recovery is often for want of a member.

**Fix.** A bare quorum is enough only for 15 minutes after the restore. Later it takes as many members as any comparison of logs, of which one must have been in an earlier founding.
If they cannot be had, the operator runs the command again, which makes another epoch.

Within those minutes the copy has the same bytes as a true first start, but it is not the same file. The record notes the seed's inode and birth time, and a seed with others counts as old at once.
Its change time would not do, since a change of owner moves that.

**What cannot be mended.** A snapshot of the whole disk, put back within those minutes, keeps both. It and the member that never joined then have exactly the disks of a true first start. No rule can admit one and
refuse the other, and refusing both would leave no way to go on without a dead member. A shorter time only narrows it, and a virtual machine's snapshot brings back its boot clock too. Naming the partner in the seed would do it, but members are stopped during a restore, so it cannot know which one is dead.
`TestAFreshSnapshotOfARestoredDiskDoesNotFoundItsEpochAgain` is expected to fail.

**Tests.** `TestOldCopyOfARestoredFolderDoesNotFoundItsEpochAgain`, `TestAFreshCopyOfARestoredFolderDoesNotFoundItsEpochAgain` and `TestOldRestoreStartsOnceEveryMemberShowsThatItHasNotBegun`, in `internal/store/consensus`.

**Cost.** A restored folder that is copied to its machine needs three members of three, or four of five, to start.

**Closed later.** What was left open here went when [restores came to go by commands](../restore-by-command.md). Those tests now pass.
