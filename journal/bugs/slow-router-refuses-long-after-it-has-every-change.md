# A slow router refused queries long after it had every change

**Found by** CI, which failed now and then, and an independent, model-run test of the hold, which made it repeat.

**How it showed.** A router behind 10 kB/s was sent 250 small changes, and it or its link stalled once for 0.6 s. It applied
every change, so the writers were acknowledged, and yet it refused queries for another 49 to 92 s.

**Cause.** A source that delivers under 128 KiB in 300 ms looks late, so the follower changed source three times a second. Each
subscription queued the backlog again, and a member cannot take back what it has written: up to 974 kB were sent for 72 kB of changes.
The stall began a hold, and the answer that would end it was behind those copies, on every session.

**Fix.** One session stays clear. A member that was left is *draining* until it answers a later question. While one drains and the
source is sending too, the follower stays. If that source falls silent, or owes a version for 5 s, the follower hangs up on it
before it subscribes elsewhere, since only that empties a session.

**Tests.** `TestASlowLinkKeepsOneSessionClearOfTheBacklog` in `internal/feed/follower`, and
`TestAStallOfItsLinkMakesASlowFollowerLateForNoChange` in `test/feed`, which makes the stall on purpose. Without the fix its changes came 25 s late.

**Cost.** If two members in turn trickle and the third is sound, the follower takes 5 s to reach the third, where it took 0.6 s.

Two tests of `feed` read `View().Snapshot`, which is nil during a hold, and so could fail after any stall. They read the version, or the view behind the hold.
