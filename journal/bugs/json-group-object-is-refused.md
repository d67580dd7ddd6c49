# json_group_object was refused

**Found by** an independent, model-run tester.

**How it showed.** It got 422, "depends on more than its arguments". So did `assert_true` and `error`.

**Cause.** A macro has the traits of all that it calls. These call `error`, which DuckDB marks as volatile.

**Fix.** `error` counts as stable. The other refused macros in DuckDB's catalog sleep, or read the clock, the session or the catalog.

**Test.** `TestAFunctionThatMayRaiseAnErrorIsAnswered`. Its first draft expected no error from a `WHERE` on rows that a join drops. One DuckDB raised it in two of three such statements, and a server in the third: it depends on the plan.

**Cost.** Servers of 31564537 still refuse a part that calls one of the three.
