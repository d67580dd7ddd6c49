# A key with COLLATE sorted by the selected item

**Found by** an independent, model-run tester.

**How it showed.** `SELECT lower(name) AS name … ORDER BY name COLLATE "C" LIMIT 2` gave other rows than in PostgreSQL.

**Cause.** PostgreSQL takes only a bare name for an item. DuckDB also takes one under `COLLATE`.

**Fix.** [Each name is resolved once](../resolving-names-once.md).

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** None.
