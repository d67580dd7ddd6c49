# A repeated restore ignored the trail of a router that had returned

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A restore left a table inexact, and named a router that did not answer. Run again with that router up, it gave the same result, though the router's trail had the missing `uri`.

**Cause.** Trails were read only when a router had a later placement, and the kept seed was at the routers' version.

**Fix.** A seed with inexact tables has the digest that each should add up to, so it is treated as a router's placement is. Routers' trails are read one by one, with no limit on their number, until every table adds up.
A router whose digests meet those of the placement's history is of that history up to there, so its steps count even in a table that stays inexact.

The same joining serves `recover`, which had asked only the router with the latest placement to show that it came by way of the disk. A new router could get a sound recovery refused.

**Tests.** `TestARepeatedRestoreReadsTheTrailOfARouterThatHasReturned` and `TestOneOfManyRoutersIsEnoughToHaveATrail` in `internal/store/backup`, and
`TestAnyRouterMayShowThatALaterPlacementCameByWayOfTheDisk` in `internal/store/consensus`.

**Cost.** A restore that leaves a table inexact reads every router's trail, which is up to 72 MiB each. So does a refused recovery, for the 8 MiB of digests.
