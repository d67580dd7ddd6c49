# A fixed boundary hid the hours before the stream began

**Found by** an independent, model-run test of the earlier fixes. a98e576 has it too.

**How it showed.** The boundary was fixed at midnight, and the stream began at 14:00. That day was pushed with 240 rows, against the live half's 100. The push passed, and complete answers lacked 140 rows.

**Cause.** [The check of a fixed boundary](fixed-boundary-before-the-live-half-hides-history.md) took any time under a day for a quiet night, and did not look at the counts.

**Fix.** From an hour on, a push is refused if the history counts over a quarter more rows of its range than the live half can have. A smaller excess may be late rows.

**Still open.** The push passes if the counts are closer, or prove nothing: the stream has not committed the range's end, gives no `rows`, or has two growing segments in a partition, or the range starts before the boundary.
`TestAFixedBoundaryHidesNoHoursBeforeTheStreamBegan` expects the first.

**The audit** allows the new refusal only where its own counts differ as much. `TestHoursBeforeTheLiveHalfExcuseARefusalOnlyIfTheHistoryCountsFarMore` holds that limit.

**Test.** `TestAPushIsRefusedIfItCountsFarMoreRowsThanAStreamThatBeganThatDay`.

**Cost.** After a quiet night, a batch that has over a quarter more rows for another reason is refused until the boundary is moved.
