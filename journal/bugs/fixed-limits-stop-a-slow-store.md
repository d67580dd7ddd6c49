# Fixed time limits stopped a store that was only slow

**Found by** an independent, model-run tester, who traced why `TestAStoreWhoseMembersAreAllSlowKeepsItsLeaderAndSaysSo` failed 4 of 15 runs.

**How it showed.** At a round trip of 1.1 s, one repeated change ended all sequencing, and a restarted member never rejoined.
An external etcd that took 0.36 s a call left the store with no leader.

**Cause.** Each was a call that is repeated for ever under the same short limit: 1 s for a quorum read or a survey of the members, and 0.6 s for reading and renewing the claim together.

**Fix.** Every such limit is now of one of three kinds.

- Where something else notices silence, the limit is long. A member's client ends its calls when it loses its leader or its endpoint, so a quorum read gets 5 s,
  which is past the 4 s at which the member is `stalled`. A later read starts beside a slow one. Reserving ids gets the time of its two calls.
- Where the limit is what notices silence, it is a `backoff.Limit`, which doubles when it runs out: an external endpoint, a change of voters, and the feed's survey.
- A survey of the members waits 1 s, but leaves the question open. A late answer tells the next survey, and the admission, how long that member needs.

The cluster view also waits as long as other reads for a quorum, unless its member is not ready.

**Not chosen.** Repeating a late read of the log beside itself: on a narrow link, five copies of a large read would starve each other.
Lengthening all surveys when too few answer: it misses a slow leader among quick followers, and makes every silent member cost more.

**Tests.** `TestSlowQuorumReadsSucceedAndDoNotWaitForEachOther`, `TestIDsAreReservedInASlowStore`, `TestAMemberRejoinsOthersThatAreSlowToAnswer`,
`TestAStoreOnASlowExternalEtcdHasALeader`, and `TestALimitGrowsToFitASlowCallAndShrinksAfterAQuickOne`. The changes of voters, the feed's survey and the cluster view were mended from reading.

**Cost.** The second silent endpoint in a row is left after 1.2 s. A `member replace` that cannot finish says so after up to 30 s, where it was 10 s.
Raft's election timeout is still fixed, so members whose round trip passes 1.4 s keep their leader but cannot elect another.
