# A frame that came at once held a router through an outage

**Found by** an independent, model-run test of [the rule for backlogs](held-router-answers-once-cut-off.md), before any release had it.

**How it showed.** A router was paused over a change of 1,000 segments, and woke as the store stopped. It applied the change and had the head, yet refused queries until the store was back.

**Cause.** After a silence, any frame that takes two reads counts as long. It made a backlog, which only an answer could end.

**Fix.** A frame that follows 200 ms of silence, and ends within 50 ms, makes no backlog. A slower one, or one that never ends, still does.

**Tests.** `TestAFrameThatCrossesAnIdleLinkAtOnceHoldsNoQueryThroughAnOutage`, `TestQuickFramesWithNoGapBetweenThemAreABacklog`.

**Cost.** A backlog of frames that each take under 250 ms may look like a slow store, where the limit was 200 ms. Cut off, that router answers as stale.
