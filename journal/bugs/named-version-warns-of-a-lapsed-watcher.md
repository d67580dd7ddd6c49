# A named version warned of a watcher that was running

**Found by** reading, when [named versions](../named-versions.md) met `sync`'s marks.

**Cause.** A watcher's lease is a table's setting. A named version has the lease of its own time, and that was compared with the present. So each lapsed after some seconds.

**Fix.** A version's own mark says whether its files were in order. The latest settings say whether the watcher runs.

**Test.** `TestAnIdleWatcherRenewsOneLeaseAndADeadOneShows`.

**Limit.** A version from a time when the watcher was down loses its warning once the watcher is back. A gateway does not know a version's date.
