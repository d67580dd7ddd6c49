# A router stayed out after the segment that it could not reach had moved

**Found by** an independent, model-run tester.

**How it showed.** It failed `/readyz` for as long as the empty server was up and out of its reach.

**Cause.** The check kept the segment's servers, and not the segment.

**Fix.** It keeps the segment, and looks up its replicas in each round.

**Test.** `TestARouterIsOutForASegmentThroughAPauseButNotOnceThatHasGone`.

**Cost.** A few lookups in each round, while a segment is unreached.
