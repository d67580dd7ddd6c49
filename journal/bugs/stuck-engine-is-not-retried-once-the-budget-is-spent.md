# A stuck engine was not left once the budget was spent

Found by an independent, model-run test of a mixed load with faults.

**How it showed.** Engines took 200 ms, and one client's timeouts of 250 ms spent the table's budget. When an engine was paused, other clients' queries waited
their whole 5 s and were refused, though the other replica answered throughout.

**Cause.** The retry that needs no budget asked that the request be late. A low budget stretches the time before a request is late, up to 100 times the expected
time. So the exemption failed just when it was needed, for any request over a hundredth of its timeout.

**Fix.** That retry is timed as if the budget were full.

**Test.** `TestASlowKindOfQueryLeavesAStuckEngineThoughTheBudgetIsSpent` in `scatter`.

**Cost.** Only on the path of a request that has taken a third of its timeout. More of those are retried outside the budget, each on a server that has answered nothing lately.
