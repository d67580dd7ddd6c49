# A writer's certificate could block others' changes, and a router's start

**Found by** an independent, model-run test of [the balancer's certificate](balancer-needs-a-nodes-certificate.md).

**How it showed.** An onlooker that claimed the first edition had others' `add`s refused, as for an old router. Two that asked for a checkpoint and never fetched it kept every empty router waiting.

**Cause.** The member believed an onlooker's edition, and gave it turns from the same two slots as routers. Three could also fill a ready router's slots, and two stalled downloads the member's own limit.

**Fix.** An onlooker counts as at least the fourth edition, which is the first that can ask to be one. A balancer of a98e576 comes with a node's certificate, so it is still seen as old.
Onlookers fetch only from a member, in two slots of their own. Any download without a node's certificate counts against those.

**Tests.** `TestAnOnlookerCannotPassForAnOldNodeButAnOldBalancerIsOne`, `TestOnlookersThatKeepTheirTurnsDoNotStopARouterStarting` and `TestAWriterThatStallsItsDownloadsTakesNoRoutersSlot` in `test/balance`,
and `TestOnlookersThatNeverEndTheirTransfersKeepNoRouterFromACheckpoint` in `hub`.

**Cost.** A member may send four checkpoints at once. Onlookers can still keep each other, and so the balancer, waiting, and the member keeps its log for one that has its turn.
`TestOnlookersThatStallHoldNeitherTheBalancerNorTheLogForEver` in `hub` is expected to fail.
