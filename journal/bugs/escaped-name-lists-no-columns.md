# JDBC listed nothing for a name with an escaped underscore

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `getColumns` of `page\_views` was empty.

**Cause.** DuckDB's `LIKE` has no escape character by default.

**Fix.** In a statement that reads only the catalog, it is the backslash.

**Test.** `TestPostgreSQLsProtocol/bytes_and_patterns`.

**Cost.** None. On users' tables `LIKE` is still DuckDB's.
