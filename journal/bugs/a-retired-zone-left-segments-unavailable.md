# A retired zone left segments unavailable

**Found by** a model that followed the manual for a lost zone, on real processes.

**How it showed.** After `retire --zone`, `tidemark status` counted every segment of a table with `require_zone=local` as unavailable, though all queries were complete.

**Cause.** A killed router stays listed for a day, and the store judges each zone that has a router. Servers that are declared down excuse their zone, but retiring them removed that sign.

**Fix.** `retire --zone` also retires the zone's disconnected routers.

**Test.** `TestARetiredZoneLeavesNoRouterThatLacksSegments`.
