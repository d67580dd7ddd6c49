# A router that was cut off stayed ready after its server had been replaced

**Found by** an independent, model-run tester.

**How it showed.** It failed every query, which the others answered, and passed `/readyz`.

**Cause.** Neighbours were only asked whether they reached the old server. None did, so the fault passed for one that all share.

**Fix.** A router that is cut off also names the segments. Each neighbour tries the replicas that its own version lists. They go in a header, since earlier releases refuse a word with an unknown field.
To count any failed server against a router that is cut off would be simpler, but would take routers out for a fault that all share.

**Test.** `TestARouterWhoseServerWasReplacedSinceItWasCutOffIsOut`.

**Cost.** A header on each word.
