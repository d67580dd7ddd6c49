# A tenant over its quota was told of unreadable segments

**Found by** an independent, model-run tester.

**How it showed.** Every refusal of a filtered token said "some of the table's segments could not be read", also for `over_quota`, `overloaded` and `timeout`.

**Cause.** The gateway replaced the router's words whenever the refusal had a `missing` object, and each has one.

**Fix.** Each reason has its own fixed sentence, which names and counts no segment. A quota's message is passed on.

**Test.** `TestATenantOverItsQuotaIsToldSo`.

**Cost.** None.
