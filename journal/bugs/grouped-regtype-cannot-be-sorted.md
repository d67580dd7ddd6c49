# A `regtype` could not be both grouped and sorted by its place

**Found by** an independent, model-run tester, before a release had it.

**How it showed.** `SELECT atttypid::regtype, count(*) FROM pg_attribute GROUP BY 1 ORDER BY 1` got DuckDB's error that `atttypid` is not among the groups.

**Cause.** The item becomes the type's name, so that was the group. `ORDER BY` goes by the type's number, as in PostgreSQL.

**Fix.** The number is a group too.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** None.
