# A longer log that returns after a recovery is set aside

**Found by** the project's own earlier runs. **It cannot be fixed, and is [a stated limit](../../internal/store/tolerated.md#beyond-that).**

**How it shows.** A member with the only copy of an acknowledged change is silent during `recover`, and no router gives that change. The recovered store gets a quorum, and serves. The member returns, follows, and moves its log to `etcd.set-aside`.

**The two cases.** A member that is silent for good, and one that is silent until later, give the recovery the same input. To wait for it is what the store does without `recover`. The command exists only to stop waiting, and names that member as not compared.

When the member returns there are two cases again. Its log ends in `add S`, and the new epoch has acknowledged `add T` for the same hour. Either the writer missed S and sent its rows again as T, or T has other rows.
Every byte that the store has is the same. To replay `add S` counts rows twice in the first, and not to loses them in the second.

**Ways out, each weighed.**

- Replay the log's last changes on the new epoch. They were checked against a placement that is gone. A `replace` whose segment a writer has since added again would count rows twice.
- Go back to the longer log. That undoes what the new epoch has acknowledged.
- Have the member refuse to follow. The changes would be no more in the store than before, and no safer than in `etcd.set-aside`, which is never deleted. The store would stay a member short, also where the
  longer log ends only in an election's empty entry.

**What limits the harm.** Until the new epoch has a quorum, [the longer log stops it](recovery-starts-beside-a-longer-log.md). Servers keep the lost changes' segments as orphans.

**Test.** `TestALongerLogThatReturnsAfterARecoveryIsKeptAside`, in `test/member`, reads the changes back from the log that was set aside.
