# A large change crosses a slow link twice

**Found by** an independent, model-run tester.

**How it shows.** A change of megabytes crosses a router's link at under 437 KB a second. Several members send it, so it takes about twice as long, and writers wait.

**Cause.** `sourceIsLate` takes such a source for late. A second one halves the rate, so both stay late, and a partial frame is never resumed.

**Not fixed.** The follower could stay with the furthest source once a second one adds nothing to the rate. That was not tried.

**Test.** `TestALargeChangeCrossesASlowLinkOnce`, which is expected to fail.
