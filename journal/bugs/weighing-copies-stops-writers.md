# Weighing copies stopped every writer

**Found by** an independent, model-run tester.

**How it showed.** After moves of 600 segments to a change, or an import of 150 tables, changes took seconds or got 503. A retirement froze the sequencer for a minute.

**Cause.** Each range read its whole table, for each request. Requests to unload were weighed on the goroutine that reads the server's confirmations.

**Fix.** One scan of a table answers all its ranges. One goroutine answers all waiting requests by one set of verdicts.

**Tests.** `TestAnyNumberOfRangesAreWeighedByOneScan`.

**Cost.** Unloads use one core. Past 262,144 waiting replicas, servers must ask again.
