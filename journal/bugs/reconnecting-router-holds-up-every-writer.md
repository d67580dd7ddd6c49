# A stuck router that kept reconnecting held up every writer

**Found by** reading the code, and then shown in the hub's tests.

**How it showed.** A router that opened a new session every few seconds, and reached no new version, held writers without limit.

**Cause.** [The limit of 30 s](stuck-router-holds-up-every-writer.md) was counted by session.

**Fix.** A session takes over the count and the last position from the follower's previous one, by name. Time in which the follower was away, and held nobody, is left out.
Bytes that arrive still restart the count within a session, but are not carried over: a part of a change is lost with its session. A session that opens after 30 s with no new version is waited for only once one is reached.
As before, the lease holds the queries of a router that writers pass by.

**Tests.** `TestAStuckFollowerThatKeepsReconnectingHoldsWritersFor30sInAll`, `TestAFollowerThatGetsFurtherBetweenReconnectionsIsWaitedForAgain` and `TestTheTimeThatAFollowerIsAwayDoesNotCountAsStuck` in `hub`.

**Cost.** A router that loses all its sessions over 30 s into one change is no longer waited for, and holds its queries until it has that change. A member keeps each router's last session for 10 minutes.
