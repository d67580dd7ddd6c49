# A hybrid table's filter missed two more ways to its rows

**Found by** an independent, model-run tester of the fixes.

**How it showed.** A token filtered a hybrid table, and had `*`. It read every tenant's rows through a second hybrid table of the same halves,
and from a half on a gateway whose `--tables` left the hybrid table out.

**Cause.** `filterOf` passed the filter only to halves, and found those only in the gateway's own snapshot.

**Fix.** It passes to any table that shares a half. For a filtered table that it does not follow, the gateway asks the store, and keeps the reply for a second or until the next version.
Refusing such tokens was simpler, but would have shut unrelated tables on every gateway with `--tables`.

**Test.** `TestAFilterHoldsUnderEachNameOfItsRows`, `TestAFilterHoldsOnAGatewayThatFollowsOnlyAHalf`.

**Cost.** Such a gateway reads `/v1/cluster` up to once a second. While it cannot, those tokens get `not_ready` for what `*` gives, and no stale answer.
