# A drain never began while the other servers were low on disk

**Found by** a model that tested the case of a laptop, where all servers share one disk and so are low together.

**How it showed.** With `balance --watch`, a draining server kept all 40 of its replicas. A repair of more than 1,000 replicas for one server was reported as "servers do not load them" while every load succeeded.

**Cause.** A low server had no room for any paced load, and a drain is paced. Whatever waited for room on it then counted as stuck, which was true only of the paced loads.

**Fix.** A low server has room like any other. The choice of a target passes over it already, so what is left is needed.
An empty server that gained room woke no settled segment, so none was spread to its zone. That now makes the planner look at all of them.
A stub stores nothing, so it is now low only by its label. Before, tests of levelling depended on their machine's free disk.

**Tests.** `TestAServerIsDrainedThoughEveryOtherIsLowOnDisk`, `TestSegmentsThatWaitTheirTurnForALowDiskAreNotStuck`, `TestSegmentsAreSpreadToANewZoneOnceItsDiskHasRoom`.
