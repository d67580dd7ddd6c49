# A query that broke off at its deadline counted as whole

**Found by** an independent, model-run test.

**How it showed.** A Go engine stopped scanning when its context ended, and returned no error. Of 304 queries that timed out, 20 were complete and short, such as 43 rows for 1,000.

**Cause.** A server threw away a result after a cancel, but after the deadline only an error.

**Fix.** Whatever a query returns at or after its deadline is thrown away. Our first fix covered only a `QueryFunc`; a second tester found the same in an `Engine`.

**Tests.** `TestAQueryThatBreaksOffAtItsDeadlineGivesNoResult`, `TestAnEngineThatBreaksOffAtItsDeadlineGivesNoResult`.

**Cost.** One reading of the clock for each request.
