# A last covered segment with no end was dropped unguarded

**Found by** a model that tested fixes on real processes. 31564537 has it too.

**How it showed.** The drop needed no cover and no `force`, and a complete answer had 200 rows for 300.

**Cause.** The guard passed over each segment with no end, so that an empty file could go.

**Fix.** One with a start is taken for the last, unless the history shows that another outlasts it. One with no range at all still goes freely, as nothing says which period it has.

**Test.** `TestTheLastCoveredSegmentIsGuardedThoughItHasNoEnd`.

**Cost.** To delete such a segment takes a cover and `shrink`, as for one with an end.
