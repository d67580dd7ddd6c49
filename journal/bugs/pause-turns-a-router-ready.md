# A router that was out turned ready after a short pause

**Found by** an independent, model-run tester.

**How it showed.** After a pause of 0.6 s it passed `/readyz`, though it still could not reach the server.

**Cause.** Each round took its segments from the last round's findings, and a round that woke late had none.

**Fix.** The check keeps its segments itself.

**Test.** `TestARouterIsOutForASegmentThroughAPauseButNotOnceThatHasGone`.

**Cost.** None.
