# A server was ready as soon as a load had failed

**Found by** a model that tested the operator's tools, as a lead. The release 31564537 has it.

**How it showed.** Two SQL servers were restarted in turn, while a file was rewritten in place every 0.7 s. Up to 3 of about 180 statements got `no_online_replica` for it.

**Cause.** The server that returned could not load the listed content, which was no longer in the file. A failed load did not count against its readiness.
So the other server, with the only copy, was stopped before `sync` had put the new content. Any passing fault of a load would do the same.

**Fix.** A failed load counts until its replica is online or no longer wanted. The server still stops waiting after a minute without progress.

**Tests.** `TestServerCatchesUpThroughALoadThatFailsAtFirst`. `TestNothingKeepsAServerCatchingUpForGoodWhileACopyCanBeSpared` had demanded readiness a second after the failure, which was the bug. It now gives that case the minute of its others.

**Cost.** A server with a replica that it can never load takes a minute to pass `/readyz`, after each start or loss. It answers meanwhile.

**Later.** A load that failed for over a minute still let it pass. Now [the minute does not end](../ready-means-spare.md) while the segment has no copy to spare: `TestAServerCatchesUpThroughALoadThatFailsForOverAMinute`.
