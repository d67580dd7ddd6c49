# A restart stopped a new segment's only replica

**Found by** a model that restarted six real servers in turn under a balancer and writers. Each returned with loads of 0.7 s, and the next was stopped only once it was ready.

**How it showed.** 5 of about 2,200 queries were refused, in tables with two and three replicas.

**Cause.** The slow servers' loads were overdue, so changes committed with one replica online. Those servers were ready, since later orders do not count against that. The next to stop had the only online replica, and the store marked it down at once.

**Fix.** Such a server stays as an ordinary one until the overdue load ends, for at most the 5 s that the change would have waited. No slow load is passed over meanwhile, since steady changes would otherwise keep it needed.
A server of f8c79249 waits only 2.5 s. In 72 such restarts each, 4 of 18,900 queries were refused without the fix, and none of 19,600 with it.

**Still open.** A longer load, or one that its change never waited for. Only `drain` guards those.

**Tests.** `TestAStoppingServerAnswersUntilAnOverdueOneHasLoaded`, and `TestAStopLeavesASegmentItsReplicaThoughAnotherTakesLongToLoad` for what is open.
