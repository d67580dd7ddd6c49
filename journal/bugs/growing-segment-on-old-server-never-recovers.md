# A growing segment on a server of an earlier release left its table refused for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Members and routers were upgraded from abcc96d, and the servers waited. A growing segment was added, and the store picked old servers. Every query of the table was then
refused for want of progress, also after the servers had been upgraded.

**Cause.** An old server does not read an order's growing mark. It loaded the segment as a sealed one and confirmed it. After its upgrade its ids agreed with the listing, so nothing was ordered again.

**Fix.** The member never sends such a server an order for a growing segment, and refuses it in the server's name. So the replica is listed offline with that reason, or the change is refused if
none is left. After the upgrade the server lacks the replica, and loads it as any other. The guard is where orders leave, so it also covers a repair, and a server that was down during the change.

An old server is one whose handshake has no `build` at all. An empty one will not do, since a program that was built without module information gives that today.

**Not chosen.** Refusing the change by the edition check misses a server that is down and returns as an old build. Reloading a held replica that is not marked growing would
take its rows from any storage that does not remember the mark.

**Test.** `TestAServerOfAnEarlierReleaseGetsAGrowingSegmentOnlyOnceItIsUpgraded`, in the roster.

**What is left.** A replica that a member of a98e576 has already given to an old server stays sealed: drop the segment and add it again. The store may pick an old server for a new segment, and then refuses the change.

**Cost.** None for servers of this release or the last.
