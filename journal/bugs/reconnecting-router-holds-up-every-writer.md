# A stuck router that kept reconnecting held up every writer

**Found by** reading the code, and then shown in the hub's tests.

**How it showed.** A router that opened a new session every few seconds, and reached no new version, held writers without limit.

**Cause.** [The limit of 30 s](stuck-router-holds-up-every-writer.md) was counted by session.

**Fix.** A session takes over the count and the last position from the follower's previous one, by name. Time in which the follower was away, and held nobody, is left out.
As before, the lease holds the queries of a router that writers pass by.

**Tests.** `TestAStuckFollowerThatKeepsReconnectingHoldsWritersFor30sInAll`, `TestAFollowerThatGetsFurtherBetweenReconnectionsIsWaitedForAgain` and `TestTheTimeThatAFollowerIsAwayDoesNotCountAsStuck` in `hub`.

**Cost.** A member keeps each router's last session for 10 minutes.

**Still open.** A router that gets a part of a change in each session, and loses it with the session, counts as receiving. It holds writers until it is stopped or its link is mended, as in the last release.
`TestAFollowerThatLosesAPartOfAChangeWithEachSessionDoesNotHoldWritersForEver` is expected to fail.

**Undone.** For a while, bytes counted for nothing in a session that opened after 30 s with no new version. [That dropped a router that was only slow](slow-router-is-dropped-after-30s.md).
