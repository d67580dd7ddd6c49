# A router on a member with no quorum stopped every writer

**Found by** an independent, model-run test of the feed. The last release has it too.

**How it showed.** One member's consensus traffic was cut, and a router could reach only that member. Writers at the sound majority waited until the cut ended.

**Cause.** The leader could still ask that member about its routers, and waited for the one that it named. [The limit of 30 s](stuck-router-holds-up-every-writer.md) never began, since a router that had all of its member's log counted as current.

**Fix.** A router is current only if it also has the version that writers wait for, which the leader gives with each question.

**Considered.** A member with no quorum could name no routers at all. But a long election, or one huge change, also stops its reads for 1.5 s. Writers would then pass a slow router, which would hold its queries.

**Tests.** `TestARouterThatReachesOnlyAMemberWithNoQuorumDoesNotStopWriters` in `test/feed`, and `TestAFollowerThatIsLevelWithAMemberLeftBehindDoesNotHoldWritersForEver` in `hub`.

**Cost.** Writers still wait 30 s, once. The router's answers are marked stale by then. One of an earlier release has no lease, so it is still waited for until it is stopped.
`TestAStuckRouterOfAnEarlierReleaseDoesNotHoldWritersForEver` in `hub` is expected to fail.
