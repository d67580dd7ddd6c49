# kube-roll spread a revision that crashes late

**Found by** a model that reviewed the code.

**How it showed.** The quorum was lost, and a new revision crashed only some seconds after its start. `kube-roll` could give it to every member.

**Cause.** A pod that had not crashed yet looked like one that waits for a quorum, however young it was.

**Fix.** A pod that is not ready speaks for its revision once the kubelet's `startedAt` is a minute old, or ten minutes after a restart. With no quorum, running is the only evidence that there can be, so a revision that first crashes after a minute can still spread. Waiting for readiness would block the update that mends a store.

**Test.** `TestARevisionThatCrashesLateReachesOneMemberWhileTheQuorumIsLost`.

**Cost.** An update that mends running members without a quorum takes a minute longer.

**Open.** `TestARevisionThatCrashesAfterItsTrialReachesOneMemberWhileTheQuorumIsLost` shows what remains, and is expected to fail.

We tried two rules in code: to wait until an updated pod is ready, and to keep back only the last running outdated pod. Each stops the spread, and each fails `TestAnUnreadyMemberIsNotReplacedByARevisionThatHasNeverRun`.
A store with no quorum may need the update on all three members before any is ready. Until it crashes, a bad revision shows just what that update does, so any rule that completes the one in a bounded time spreads the other.
