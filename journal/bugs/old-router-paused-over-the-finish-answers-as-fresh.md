# An old router that was paused over an upgrade's finish gave fresh answers

**Found by** an independent, model-run test.

**How it showed.** A router of 97b36fe6 was paused for 4 s, and `upgrade finish` passed. It then gave complete, fresh answers without a change that had been acknowledged 2.5 s before.

**Cause.** The finish counted only routers that were connected at that moment. One that is turned away takes that for a cut, and is stale only after 10 s.

**Fix.** An old router holds up the finish until no member has heard it for 10 s, by that member's own clock. Its build cannot be mended, so it still passes `/readyz`, with stale answers.

**Test.** `TestASilentRouterOfAnEarlierReleaseHoldsUpTheFinishUntilItIsStale`.

**Cost.** The finish waits up to 10 s after an old router dies.
