# One client's short timeouts sent other queries to the cold tier

Found by an independent, model-run test of refusals and shared runs. With one query in ten at 15 ms and a hot replica that took 30, up to 16% of the
others asked only the cold one.

**Cause.** An overdue request rested its server for the whole table, though it was within its expected time.

**Fix.** The server rests for the table only if the request is also late, or has waited both 150 ms and its expected time. Otherwise that query alone avoids it, so its held pieces still go elsewhere.

**Tests.** `TestAnImpatientQueryRestsNoServerForOthers` and `TestAnImpatientQueryOfASlowKindRestsNoServerForOthers` in `scatter`.

**What failed.** At first lateness alone decided. One of the 2,000 stories of `TestEverySeededTroubleIsOverWithinTwoSecondsOfItsEnd` (seed 1885) then had 2.08 times the usual p99,
where 2 is allowed. Undoing either this fix or [that for queued requests](queued-request-is-cut-and-refused.md) cured it, so this one was narrowed. How the two
combine was not traced, and with the worst story at 1.98 it may be chance.

Next, any wait of 150 ms rested the server, which left the bug in place for slow queries. A model-run test used a hot replica of 400 ms and a cold one of 1,500, at 50 queries a second,
one in ten with a timeout of 300 ms. Of 675 patient queries, 108 and 86 asked only the cold tier, as 87 did at a98e576. So the expected time must have passed too.

**Cost.** None measured. The impatient query's retries still come from the table's budget.
