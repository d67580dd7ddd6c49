# An inexact table lost the uris from before a recovery that undid nothing

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** Five `uri`s are corrected after a backup, and a `recover` then loses nothing. Later the router's trail misses one other change of a `uri`. A restore of the backup names the table as inexact, and all five go back to the backup's.
In a second form the trail was whole, but an earlier restore had undone one change after 130 that it kept. All 130 went back.

**Cause.** A trail does not say how much a restore undid, so that is [found by what adds up](second-restore-brings-back-an-undone-uri.md). With a gap nothing does, and every earlier epoch is taken as undone.
In the second form, the search began at the epoch's start and gave up after 128 tries.

**Fix, of the second form.** The search also runs from the end, where a restore from a recent backup cuts.

**Fix, of the first.** The trail also notes each table's digest of origins: before and after a version that changes it, and wherever the router arrives by a checkpoint, as it does in each new epoch.
An epoch goes on from the last earlier step that left the digest as that epoch first had it, and what lies between was undone. That needs no sum over the table, so a gap elsewhere does not matter.
It also finds a cut in the middle of a long epoch.

**Not chosen.**

- Match the new epoch's first digest with an earlier version's. A placement's digest does not cover `uri`s, so a restore that undid only those looks the same as one that undid nothing.
- Take every earlier epoch as kept. That brings back a `uri` that an operator undid, which the report's advice does not mend.
- Have the store tell routers which version an epoch came from. That changes the log, the seed and the feed's protocol too.

**Tests.** `TestAnInexactTableKeepsAURIFromBeforeARecoveryThatUndidNothing`, with a real trail and ten histories, and `TestARestoreFindsWhatAnEarlierOneUndidInTheMiddleOfALongEpoch` and `...AtEitherEndOfALongEpoch`, in `internal/store/backup`.

**Cost.** Up to twice the tries for a table that does not add up. About 20 bytes of trail, and the table's name, for each table whose origins a version changes, and for each table at a start or a checkpoint.
The sums are a last, optional field of a frame, so builds with and without them read each other's trails.

**What is left.** If the gap is the very start of the new epoch, and has a change of the table's origins, no trail has that digest. What came before is then taken as undone. That is a case of [no trail](refill-commits-a-superseded-uri.md).
