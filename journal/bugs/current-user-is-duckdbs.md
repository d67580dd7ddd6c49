# `current_user` and `current_schema` were DuckDB's own in most places

**Found by** an independent, model-run tester.

**How it showed.** `WHERE table_schema = current_schema` listed no table, and `tenant = current_user` no row.

**Cause.** They were replaced only as whole items of a statement with no FROM. Elsewhere DuckDB gave 'main' and 'duckdb'.

**Fix.** The planner [asks DuckDB which places are no column](../names-in-split-sql.md), and gives those the client's value.
The catalog also rewrote `pol.polroles = x` on users' tables, and now does so only in a statement that reads `pg_policy`.

**Test.** `TestAKeywordOfTheSessionIsTheClientsWhereverItIsNoColumn`.

**Cost.** A statement that has such a name, even as a column, is bound once more. If it is a keyword, that is once for each place, up to 64.
One that uses a name both as a keyword and as a column that is not text may be rejected.
