# A statement that timed out on servers was told to try again

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** It got 58000, and not 57014.

**Cause.** The router gives up first, and its `incomplete` was passed on.

**Fix.** The reason is `timeout` if every missing segment that is named has that reason. A cancel during the wait for `min_version` is `timeout` too.

**Test.** `TestAPartKeepsToItsRoutersLimitsAndSaysWhichItMet`.

**Cost.** A statement whose replicas all hang also gets `timeout`.
