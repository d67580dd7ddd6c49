# Recover undid a disk's last change after a crash

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A store came back from old disks, acknowledged a change, and was killed at once. A router held the lost history, and said that the store had gone back. A plain `recover` took the router's.

**Cause.** [The check by trails](recover-takes-a-longer-fork-unasked.md) had replaced the one on a router's word that the store went back. It goes by raft's commit index, which reaches the disk only with a later write.
So the acknowledged change passed for an abandoned one. The test's rows for the older check had been deleted with it, so nothing failed.

**Fix.** Both checks apply. Once any router has seen the store go back, only a mark in the disk's last stint lets a router's placement through. The same holds for one that another member's run took.

**Tests.** `TestRecoverKeepsADisksLastChangeOnceARouterHasSeenTheStoreGoBack` in `internal/store/consensus`. `TestALaterRouterIsRefusedOnlyIfItMayLackWhatTheDiskHas` has its three rows back, each with several trails.

**Cost.** After old disks, a sound router that is past an election takes `--prefer-router`.

## When no router saw it

**How it showed.** The same, with the routers cut off while the store ran from old disks. The disk's branch was all past its commit index, so it passed for [a cut-off leader's](recover-ignores-router-when-disk-has-uncommitted-tail.md).

**Cause.** The two give the same input, and need opposite results: the tests of each built the very same disk. The command guessed.

**Fix.** It does not guess. A router's history must include the disk's last version, or the operator chooses, and the refusal says how: only the operator knows whether old disks were used.
The commit index is no longer read, nor the second copy of the disk made.

**Not chosen.** Refusing only if the disk began a stint after the histories last met, as a store that went back does. That spares most cut-off leaders. But histories meet by digest, and two starts from
one disk can make the same first change. The new stint would then seem shared.

**Test.** `TestRecoverKeepsADisksLastChangeThoughNoRouterSawTheStoreGoBack`, in `internal/store/consensus`.

**Cost.** To recover from a leader that was cut off with changes in flight, and was then overtaken, takes `--prefer-router`.
