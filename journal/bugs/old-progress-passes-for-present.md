# Old progress passed for where a copy is now

**Found by** an independent, model-run tester.

**How it showed.** A stream was committed before its successor had caught up, while the old copy's listing hung or its server was cut off. The furthest copy was also unloaded for a successor that had only reached where it was 40 s before.

**Cause.** Neither a report nor the bar of the last request to unload had a date.

**Fix.** Both have. A copy whose report is over 1 s old counts as up to date until a newer one comes. A bar lasts until the next request is due.

**Tests.** `TestACommitWaitsForACopyWhoseProgressIsNotKnown`, `TestACommitWaitsForACopyWhoseServerHasJustBeenCutOff`, `TestAGrowingCopyIsNotUnloadedForWhereItWasBeforeItsSuccessorsOutage`.

**Cost.** The commit of a stream that is far behind waits for a late report.
