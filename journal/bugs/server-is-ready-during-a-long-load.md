# A server is ready during a long load

**Found by** an independent, model-run tester.

**How it shows.** A restarted server needs over a minute for one load, such as a long stream's. It passes `/readyz` early, so a rolling restart can stop the last replica, and queries are refused.

**Cause.** Its wait is renewed only when a whole replica comes online, so a long load looks like one that hangs.

**Fix.** The wait is also renewed when a load says that it has advanced, or a growing copy gains on the clock. A Go storage calls `client.LoadAdvanced`, and an engine sends an interim reply.

**Tests.** `TestAServerCatchesUpForAsLongAsASoundLoadTakes`, whose storage now says so, and `TestAServerCatchesUpForAsLongAsItsGrowingReplicaGains`.

**Cost.** A load that says nothing for a minute still looks like one that hangs.

**Later.** [The minute does not end](../ready-means-spare.md) while the segment has no copy to spare: `TestAServerCatchesUpDuringALongLoadThatNeverSaysThatItAdvances`.
