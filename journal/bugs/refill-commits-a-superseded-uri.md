# After a restore, a segment gets a uri that a writer had replaced

**Found by** an independent, model-run test of the fixes to restores and members. **It is open.**

**How it shows.** After the backup, a writer adds a segment, and then puts it with the same `content` and a new `uri`. The store is restored from a router. The segment's server returns,
and the store [takes its word](restore-loses-content-and-uri.md) for the first uri. A server that is up during the restore gives the same one.

**Cause.** Such a put keeps the id, so nothing is loaded, and a storage describes a replica as it was loaded. Routers keep no uri. So the new one is nowhere, and nothing
records for that segment that there was one.

**Ways out, each weighed and none built.**

- Take no uri from a server for a segment that has a `content`. That is never wrong, but loses every such uri to avoid the few that changed, and those segments cannot be moved.
- Check against the router's digest of the table's origins. It is one sum for a table, so one lost server or one changed uri would withhold all the others.
- Send servers the new uri. Every engine's storage would have to save it, and a server that was away would still have the old one.
- Give routers a short hash of each uri. That would tell for each segment, but changes the placement's format and adds to every router's memory. It is the one to try.

**What limits the harm.** The uri is one from which this very data was loaded, and the data behind a uri must never be altered. So a later load gets the right data or fails, as it would with no uri.
If the place has been reused, only the engine's check of `content`, or the data digest, stops it. The report names the table, and says to put changed uris again.

**Test.** `TestARestoreBringsBackNoURIThatAWriterReplaced`, in `test/servers`, is expected to fail.
