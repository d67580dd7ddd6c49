# After a restore, a segment got a uri that a writer had replaced

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** After the backup, a writer added a segment, and then put it with the same `content` and a new `uri`. The store was restored from a router. The segment's server returned,
and the store [took its word](restore-loses-content-and-uri.md) for the first uri. In the same way, a uri corrected after the backup came back as the backup had it, and a
segment whose servers lost their disks too had none.

**Cause.** Such a put keeps the id, so nothing is loaded, and a storage describes a replica as it was loaded. Routers were sent the new uri in the delta, and threw it away.

**Fix.** A router writes the origins that each delta sets to a *trail* on its disk, off the path that applies changes. A move repeats its segments' origins, so only deltas that change a table's digest
of origins count. A restore takes each segment's last origin from the trail, then from the backup, and from servers last. The router's digest shows whether the result is exact.

If it is not, other readings are tried, and each is taken only for a table that it makes exact: that staged origins were switched in, that an earlier restore [undid part of the trail](second-restore-brings-back-an-undone-uri.md), and other routers' trails.

**Not chosen.**

- Take no uri from a server. That loses every such uri to avoid the few that changed, and those segments cannot be moved.
- Send servers the new uri. Every engine's storage would have to save it, and a server that was away would still have the old one.
- A short hash of each uri in every router's memory. It changes the placement's format, and could only withhold a uri, never give it.
- A trail of every live segment. It needs compaction, with an index by id, and a checkpoint would have to carry origins.

**Tests.** `TestARestoreBringsBackNoURIThatAWriterReplaced`, `TestARestoreKeepsAURIThatWasCorrectedAfterTheBackup` and `TestARestoreKeepsTheSourceOfASegmentWhoseServersLostTheirDisks` in `test/servers`,
and those of `internal/feed/trail`. The tests of what servers give back take the routers' trails away first.

**Cost.** About 72 MiB of each router's folder, and unsynced appends four times a second. One small record for each version as it is applied, and a copy of the fields of each origin that is set. This was not timed.

**What is left.** A trail lacks a change if the router has no folder, runs a98e576 or earlier, passed over that version by a checkpoint, or has seen about 60 MiB of origins since. If all routers' do, the new uri is nowhere.
The digest then shows that something in the table is wrong, but not what. To withhold all of its uris would leave the table unable to move, and to refuse would leave no store. So the earlier uri is given, and the
report names the table. It is one from which this very data was loaded. `TestARestoreWithNoTrailBringsBackNoURIThatAWriterReplaced` shows that, and is expected to fail.

The two runs: segments P and Q are added after the backup, and a writer then replaces the uri of P in one, and of Q in the other. The backup, the servers and the routers' placements are the same in both, but for the digest.
That is a sum of 64-bit hashes, which can confirm a guess at a uri and cannot name the segment. So the new uri cannot be given. And to withhold P's in the first run is to lose a right one in the second, where it may be the only record of where the data is.

**Closed later.** What was left open here went when [restores came to go by commands](../restore-by-command.md). Those tests now pass.
