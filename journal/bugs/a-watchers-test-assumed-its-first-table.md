# A watcher's test assumed which table holds the lease

**Found by** CI, once, after about ten whole runs had passed. `TestAnIdleWatcherRenewsOneLeaseAndADeadOneShows` waited four minutes for a lease that was never renewed.

**Cause.** A watcher keeps one lease, in the first table that it owns. Of two tables that come together, either may be first. The other can then be left with an old lease that nothing reads.
A probe of the watcher's start showed that state in 1 of 46 runs under load. The product is right: if one table's first load takes minutes, the lease must live in the other.

**Fix.** The test makes the second table only once the first holds the lease. It then passed 20 of 20 runs under load.
