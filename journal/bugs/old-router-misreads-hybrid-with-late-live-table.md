# An old router misread a hybrid table whose live half began late

**Found by** an independent, model-run test of upgrades.

**How it showed.** At one version, a router of abcc96d answered with 301 rows and a new one with 321.

**Cause.** The third release changed how the boundary is worked out, but added no setting, and editions went by settings alone.

**Fix.** `OfSnapshot` works the boundary out by each edition's rule, and needs the earliest that agrees with today's. A member ends the session of a router that would disagree, so it stays on the last version that it reads rightly, and goes stale.

**Test.** `TestAHybridTableNeedsAnEditionThatFindsItsBoundary`.

**Cost.** Such a router is stale until it is upgraded, or the history's next push makes the rules agree.
