# A plain kill passed for a new mount

**Found by** an independent, model-run tester, in [the fix for a detached volume](a-detached-volume-vouched-for-a-short-log.md). No release had it.

**How it showed.** All three members were killed and one lost its disk. Nothing had rebooted or been unmounted, yet the store waited for `recover`. That happened
in new containers on a tmpfs, after 0.7 was killed and this build started, and the other way round. By reading, it would also follow every kill on Btrfs or ZFS before Linux 6.8.

**Cause.** The mark held only if the mounting was known to be the same, and its text had changed. Outside ext4 and XFS the mounting was named by the kernel's id, which is new in every container.

**Fix.** The mark is 0.7's again, and names the boot. The mounting has a file of its own, and voids the mark only if it is known both then and now, and differs.

So here an unknown mounting means yes. The other choice turns each killed pod into a power cut, against the promise that one empty disk needs no operator. What it would guard against takes
a forced detach, damage to that log's end, and a second lost disk, all at once.

**Test.** `TestAKilledMemberIsVouchedForInANewContainerOnAnyFileSystem`, `TestThisReleaseAndTheLastVouchForEachOthersKilledMembers`.

**Cost.** One more small file is synced at the first start on a mounting. A forced detach is noticed only on ext4 and XFS.
