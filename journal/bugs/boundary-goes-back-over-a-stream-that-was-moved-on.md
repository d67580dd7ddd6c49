# The boundary went back over a stream that was moved on

**Found by** an independent, model-run tester.

**How it showed.** A growing segment was replaced by one that starts at the boundary. The push was then reverted with no `force`, and neither half had the day: 120 rows for 170.

**Cause.** Any new segment succeeded all of an open one, so nothing was recorded as dropped.

**Fix.** An open segment that goes is recorded as dropped up to the boundary, unless a new sealed segment starts before that, or an earlier one reaches it (`Step.movedOn`).

**Test.** `TestTheBoundaryDoesNotGoBackOverDroppedLiveRows`.

**Cost.** After the commit of a partition that was quiet up to the boundary, taking a push back needs `force`.
