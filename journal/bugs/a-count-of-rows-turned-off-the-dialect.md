# count(o.*) turned the dialect off

**Found by** an independent, model-run tester.

**How it showed.** `count(o.*) / 2` was 2.5, where PostgreSQL gives 2.

**Cause.** Any call with a star in it was left to DuckDB, as `COLUMNS(*)` must be. DuckDB's count also leaves out a real row whose columns are all NULL.

**Fix.** It is `count(1)`, or after an outer join the count of a column that the join compares. Any other `t.*` inside an expression or among the groups is refused.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** A count of whole rows is refused after a `FULL` join, or one that compares no column of that table.
