# A stopping sidecar failed the queries of strict partitions

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** After a SIGTERM, each query that read part of a strict partition failed with "terminated signal received", though the engine had answered it.

**Cause.** Such a query needs a listing after its reply, and listings ended at the signal, while the server answers for up to 30 s more.

**Fix.** They last as long as the server answers.

**Tests.** `TestAStoppingSidecarFinishesAQueryThatNeedsAListing`.

**Cost.** None.
