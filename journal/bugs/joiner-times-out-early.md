# A query that shared a run ended after 305 ms of its 3 s

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. The table had 100 segments with
no replica, and one on a busy server.

**Cause.** A joiner tries again if the run met a fault, and it looked for one among the named segments. Only 100 are named, and those with no replica
come first.

**Fix.** The run met a fault if more segments are missing than its plan had no replica for.

**Test.** `TestAJoinerTriesAgainThoughTheFaultIsPastTheNamedSegments` in `test/router`.

**Cost.** None.
