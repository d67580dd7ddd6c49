# A restore took an embedded router for another store's

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** The only router was that of `examples/pageviews`. `restore` said that it belonged to store "", exited 0 with the backup's placement, and undid changes that the router had.

**Cause.** A restore read `/v1/status`, which is the embedding program's own. Nothing asks that program to name the store there, or to have a status at all. An empty name passed for another store's.

**Fix.** `Feed.Handler` gives the status, at `/feed/status`, and a restore asks there first. A status that names no store is never taken for another store's.
A feed of an earlier release has no such path. If its program's status gives a version, its placement is fetched, and that names the store. Otherwise the command refuses.

**Not chosen.** Adding the name to the example. Programs copied from it would stay as they are, and `recover` also needs the feed's floor, its mark, and whether it saw the store go back.

**Tests.** `TestARestoreRollsForwardFromARouterWhoseOwnStatusNamesNoStore` in `internal/store/backup`, and `TestAFeedsHandlerTellsARestoreWhoseItIs` in `feed`.

**Cost.** One more path, and one more request to a router of an earlier release.
