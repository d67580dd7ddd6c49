# `VALUES` had DuckDB's column names, so an outer column was misread

**Found by** the author of [the rules for names](../resolving-names-once.md), and shown by an independent, model-run tester.

**How it showed.** In PostgreSQL's dialect, `SELECT (SELECT column1 FROM (VALUES (5)) v) FROM (SELECT 100 AS column1) o` gave 100, where PostgreSQL gives 5. With `col0` it was the other way round.

**Cause.** DuckDB calls the columns `col0` and so on, and PostgreSQL `column1` and so on. The dialect kept DuckDB's names.

**Fix.** Each list is sent inside a subquery that gives PostgreSQL's names. To refuse only where the two could be confused would have kept `column1` from working at all.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** A statement in this dialect that says `col0` must say `column1`, or name the columns.
