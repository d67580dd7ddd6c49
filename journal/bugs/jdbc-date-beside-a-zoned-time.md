# JDBC's date was refused beside a zoned time

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `ts >= $1` with `2024-03-02 +01` failed for a zoned column, and for one in nanoseconds.

**Cause.** DuckDB reads no offset after a bare date. A place in nanoseconds was given no type, so its text was not cleaned.

**Fix.** `timeText` adds midnight. Nanoseconds have a parameter type, of which the client is not told.

**Test.** `TestPostgreSQLsProtocol/times`.

**Cost.** None.
