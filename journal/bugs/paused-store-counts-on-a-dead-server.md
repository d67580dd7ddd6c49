# A paused store counted on a dead server

**Found by** an independent, model-run tester.

**How it showed.** After a pause, the store allowed a retirement, a drain, a drop for retention and unloads, for a server that had died up to 21 s before.

**Cause.** All went by the listing, in which each server gets a new allowance after a pause.

**Fix.** A server stands in only on a beat that it made in the last 3 s, judged at the commit. [The age of evidence](../age-of-evidence.md) has the design.

**Tests.** `TestABreakInTheStoreDoesNotRenewASilentServersWord`, `TestNothingIsGivenUpForAServerThatIsOnlyListedAsRunning`.

**Cost.** A drain or retirement waits up to 6 s for a server that does not vouch, and is always worked out again at its commit.
