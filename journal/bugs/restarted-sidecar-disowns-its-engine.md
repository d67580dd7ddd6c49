# A sidecar that was restarted during loads disowned its engine

Found by an independent, model-run test of the sidecar.

**How it showed.** A sidecar was restarted twice, each time during a slow load. It then erased every record, and five replicas whose sources
were away stayed offline, though the engine had them.

**Cause.** An engine that has both lost and gained an id is taken for another cluster's. The first restart deleted the record of the load that it had
cut short, so that id later looked gained. The second load looked lost.

**Fix.** A record ends only with an unload, or with that sign of another disk. The catalog marks an id `ordered` until its load has been seen to
succeed, and `absent` while listings lack it. Neither counts as a new loss, so an unload that a power loss undid during a load is no such sign either.
An absent id that is listed again is held again, with no load, and `Holder.Found` has the holder take it as released. So it shows in `/v1/holdings`,
is unloaded only when the store agrees, and can be listed again without its source.

We considered marking records as doubted, in place of erasing them. Nothing could safely lift the doubt: once a lacking id has been loaded onto the
other disk, that disk lists all that the folder has.

**Tests.** `TestLoadsThatRestartsCutShortDoNotDisownTheEngine` and `TestACopyThatReturnsToTheListingIsHeldAgainWithoutItsSource`, in `internal/sidecar`.

**Cost.** The record of an id that never loads, or never returns, stays in the catalog.
