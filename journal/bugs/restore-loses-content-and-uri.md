# A restore lost a segment's content and uri, though a server had them

**Found by** the project's own [fault runs](../restore.md#a-source-that-came-back), and shown on real processes by an independent, model-run test.

**How it showed.** A segment was added after the backup. Its server was away during the restore, which rolled forward from a router. The server came back with both fields, and
the placement never got them. The segment could not be moved, since no other server could load it.

**Cause.** Routers keep neither field. The restore asked the servers once, and nothing asked again.

**Fix.** After every restore, the sequencing member asks each server for its holdings once, when it is up. A listed segment with no source takes the one that a server has under
the same id, and its digest too if that replica is online. These are the store's own versions, as the roster's are. The servers left to ask are kept in etcd, so
the task outlasts elections, and ends. A store that an earlier release restored is mended by the same task after the upgrade.

**Not chosen.**

- Marking the segments that the restore left without. The mark would have to pass through backups and a second restore, which sees those segments as exact.
- Having servers send their sources on the holdings link. Servers of the last release would not.
- Refusing the restore. That would make a store wait for a data server, which may never return.

**Test.** `TestAServerThatWasAwayDuringARestoreGivesBackItsSegmentsSources`, in `test/servers`.

**The lab** excused any segment that the report named. It requires the source back by the end of the run, unless each of the segment's servers lost its disk or is still away,
and it lets the store's own versions give back exactly what was lost.

**Since then** routers keep [a trail](refill-commits-a-superseded-uri.md) of these fields, so servers' word counts only where that has a gap.

**Cost.** After a restore, one scan of the placement at the start of each term until every server has answered. If any segment has no source, one listing from each server, one at a time.
A new key in etcd, `unasked`. Nothing in a store that was never restored.
