# Retention gave up live rows whose history was lost

**Found by** an independent, model-run tester.

**How it showed.** A live segment was dropped while its history's server was dead or unheard, and its last copy was unloaded after the store knew.

**Cause.** The drop had no successors. And a live segment with only awaited replicas seemed to have nothing to lose.

**Fix.** Any drop from behind a boundary has the history of its time for successors. Retention needs a confirmed history whenever the live segment lists a registered server.

**Tests.** `TestALiveCopyThatIsDroppedBehindTheBoundaryWaitsForItsHistory`, `TestNothingIsGivenUpForAServerThatIsOnlyListedAsRunning`.

**Cost.** Such a drop reads up to 513 segments of the history, and its copies stay while one of those is down.
