# A half that was null in the view was skipped in silence

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** The ideal state had both halves, and the view had `"REALTIME": null`. The import exited 0, and a new segment's day was
complete and empty.

**Cause.** Only the view's tables were walked.

**Fix.** The import is refused. The controller gives null both for a half with no view and for one that was not asked for (`TableViews`), so
listing its segments as offline could take a healthy half out of service. The cases were built from Pinot's source at 210c295. No Pinot was
run.

**Tests.** `TestAHalfThatOnlyTheViewLacksIsRefused`.

**Cost.** To import one half alone, the ideal state must have only that half too.
