# Planning went on for minutes after its timeout

**Found by** an independent, model-run tester.

**How it showed.** 3,000 uses of a large WITH query kept a core busy for four minutes, under a timeout of 15 s.

**Cause.** Only calls to DuckDB looked at the context, and the limit of size was counted afresh for each SELECT.

**Fix.** The passes of the planner look at the context (`planner.stopped`). `link` counts the uses of WITH queries over the whole statement.

**Test.** `TestPlanningLooksAtItsContextForEachSelect`, `TestPlanningMayBeStoppedAnywhere` and `TestWithQueriesCountOverTheWholeStatement`.

**Cost.** A statement past the stated 32 MiB is now refused even if each of its SELECTs is small.
