# One client's short timeouts sent other queries to the cold tier

Found by an independent, model-run test of refusals and shared runs. With one query in ten at 15 ms and a hot replica that took 30, up to 16% of the
others asked only the cold one.

**Cause.** An overdue request rested its server for the whole table, though it was within its expected time.

**Fix.** The server rests for the table only if the request is also late. Otherwise that query alone avoids it, so its held pieces still go elsewhere.

**Test.** `TestAnImpatientQueryRestsNoServerForOthers` in `scatter`.

**Cost.** None measured. The impatient query's retries still come from the table's budget.
