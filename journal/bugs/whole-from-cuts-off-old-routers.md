# A late row cut a connected old router off the feed

**Found by** an independent, model-run test of upgrades.

**How it showed.** A late row was accepted into a hybrid table's live half. A connected router of a98e576 then lost its feed, for every table.

**Cause.** The store judged a change for older nodes by its delta alone. The `whole_from` that it then noted gave a boundary that the old router would not find, so [its session was ended](old-router-misreads-hybrid-with-late-live-table.md).

**Fix.** While an older node is connected, the store works out each hybrid table's boundary after the change, and refuses the change if that node would find another.

**Test.** `TestAChangeIsRefusedIfAnOlderRouterWouldFindAnotherBoundary`.

**Cost.** Such a change waits until the node is upgraded or stopped. Until then, each change to a half is sealed once or twice more.
