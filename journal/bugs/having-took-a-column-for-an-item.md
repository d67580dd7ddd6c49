# HAVING took a column for the item of its name

**Found by** an independent, model-run tester.

**How it showed.** `SELECT age / 10 AS age, count(*) … GROUP BY 1 HAVING age / 10 >= 3` gave no rows, where PostgreSQL gives 3.

**Cause.** The dialect sent the bare name, and in `HAVING` DuckDB prefers an alias. So the expression was applied twice.

**Fix.** [Each name is resolved once](../resolving-names-once.md). A column gets its source's name wherever an item has its own.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** In `HAVING`, a name that any group mentions is the column. So `HAVING age >= 3` after that item now fails, as in PostgreSQL. `avg(n) AS n … HAVING n > 1` still means the item.
