# Recover undid a disk's last change after a crash

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A store came back from old disks, acknowledged a change, and was killed at once. A router held the lost history, and said that the store had gone back. A plain `recover` took the router's.

**Cause.** [The check by trails](recover-takes-a-longer-fork-unasked.md) had replaced the one on a router's word that the store went back. It goes by raft's commit index, which reaches the disk only with a later write.
So the acknowledged change passed for an abandoned one. The test's rows for the older check had been deleted with it, so nothing failed.

**Fix.** Both checks apply. Once any router has seen the store go back, only a mark in the disk's last stint lets a router's placement through. The same holds for one that another member's run took.

**Tests.** `TestRecoverKeepsADisksLastChangeOnceARouterHasSeenTheStoreGoBack` in `internal/store/consensus`. `TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskCommitted` has its three rows back, each with several trails and commit indexes.

**Cost.** After old disks, a sound router that is past an election takes `--prefer-router`.

**What is left.** If no router saw the store go back, and the disk's whole branch is past its commit index, that branch looks the same as [a cut-off leader's](recover-ignores-router-when-disk-has-uncommitted-tail.md).
The router's history is then taken, and the report names what that removes. To refuse would also refuse every recovery of such a leader.
`TestRecoverKeepsADisksLastChangeThoughNoRouterSawTheStoreGoBack`, in `internal/store/consensus`, is expected to fail.
