# SQL on the DuckDB example could learn of another table's files

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `json_serialize_plan`, given SQL as a string, returned a plan with a value from another table's file. While fixing that,
the catalog's views and `SHOW ALL TABLES` turned out to be accepted too, and they describe every table's growing segments.

**Cause.** The engine checks a statement's syntax tree, in which SQL in a string is only a constant.

**Fix.** It also refuses that function, the system views and `SHOW`. A search of the names and descriptions in `duckdb_functions()` of
DuckDB 2.0.1 found no other scalar function that binds SQL.

**Tests.** `TestSQLLearnsNothingOfOtherTables`.

**Limit.** This is a list of what is refused, so a newer DuckDB needs that search again.

**Cost.** A table whose name starts with `duckdb_`, `sqlite_`, `pg_` or `pragma_` must be called `this_table` in SQL.
