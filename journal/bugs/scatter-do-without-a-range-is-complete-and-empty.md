# `scatter.Do` with no range was complete and empty

Found by an independent, model-run test of the clients and Go packages. A broker written to the manual passed each request's `Start` and `End` to its
engine, and got 0 of 3 rows.

**Cause.** To the planner two zeros mean any time. The run copied them into its requests, where they mean the empty range. Only hybrid tables opened
them.

**Fix.** A run's one part gets `placement.NoStart` and `NoEnd` in that case, under `Do` and `Run` alike.

**Test.** `TestAQueryWithNoRangeAsksForAnyTime` in `scatter`.

**Cost.** None.
