# ARRAY(SELECT DISTINCT …) had duplicates

**Found by** an independent, model-run tester.

**How it showed.** `ARRAY(SELECT DISTINCT ts::date FROM visits ORDER BY ts)` had 6 days for 2.

**Cause.** DuckDB's parser copies each key among the selected items, where its name is the column's.

**Fix.** A copy that names the query's item is replaced by that item. The array also has its type and PostgreSQL's name now.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** None.
