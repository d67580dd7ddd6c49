# A window beside DISTINCT saw only distinct rows

**Found by** an independent, model-run tester.

**How it showed.** `SELECT DISTINCT uid FROM visits QUALIFY count(*) OVER (PARTITION BY uid) > 1` gave no rows, where five users had come back.

**Cause.** The scan makes groups of `DISTINCT`, and left `QUALIFY` and `ORDER BY` to its last step. SQL runs a window before `DISTINCT`.

**Fix.** The scan declines a window in a `SELECT` whose groups come from `DISTINCT` alone.

**Test.** `TestAWindowBesideDistinctSeesEveryRow`.

**Cost.** DuckDB answers those statements, by parts.
