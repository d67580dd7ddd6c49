# `count(t.*)` after a join on a day was refused

**Found by** an independent, model-run tester, before a release had it.

**How it showed.** `SELECT day, count(e.*) FROM generate_series(…) day LEFT JOIN events e ON date_trunc('day', e.ts) = day GROUP BY 1` was refused. 0.7 had given PostgreSQL's counts.

**Cause.** The dialect counts a column without which no row can join. It found one only where the condition compared a bare column.

**Fix.** It also looks inside `BETWEEN`, casts, and a list of calls that give NULL for NULL.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** None. The count is still refused after a `FULL` join, `ON true` or an `OR`, where no column tells a row of NULLs from one that the join made up.
