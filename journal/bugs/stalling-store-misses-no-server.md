# A store that stalled often never missed a killed server

**Found by** an independent, model-run tester.

**How it showed.** With pauses of 1.2 s in every 4.5, a killed server stayed up.

**Cause.** Each break set its silence back to zero.

**Fix.** Only the first break in a silence does. The others stop the count.

**Tests.** `TestAStoreThatStallsOftenStillMissesAKilledServer`.

**Cost.** A server that stays unheard between two outages has less time to dial in after the second.
