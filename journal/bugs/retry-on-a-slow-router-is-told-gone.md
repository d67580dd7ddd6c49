# A slow router told a retry that a version on its way was gone

**Found by** the project's own audit, with a router on a slow link.

**How it showed.** One router planned on a version that was committed and not yet acknowledged. The retry went to a slow router, which answered 410 after 2 s, so the client planned the whole query again.

**Cause.** The router took 2 s without a version to mean that there is none. But the 2 s count from the acknowledgement, which waits for that same router.

**Fix.** A version ahead is gone only if the router has a proof from after the retry came, which shows that the store lacked it too. Otherwise the answer is 503 `behind`, and another router can serve the retry.

**Tests.** `TestASlowRouterTakesNoVersionThatIsOnItsWayForGone` in `test/feed`, and `TestAVersionAheadIsGoneOnlyIfTheStoreIsShownToLackIt` in `scatter`.
The audit's `retry` rule excuses no `version_gone` on a slow router.

**Cost.** None. The retry is still refused there, since the wait for a version is promised to end after 2 s.
