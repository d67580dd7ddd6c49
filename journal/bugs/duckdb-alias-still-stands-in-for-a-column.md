# An alias still stood in for a column, in both examples

**Found by** an independent, model-run test of [the first fix](duckdb-example-reads-one-query-two-ways.md).

**How it showed.** A server whose segments lacked `cost` filtered by the alias in `SELECT price AS cost FROM t WHERE cost.abs() > 1`, and the answer was complete. So it did if a joined subquery used that name only inside.
The SQLite example had no check at all, and also read an unknown `"cost"` as text.

**Cause.** The DuckDB example took any alias within a FROM clause for one of its columns, and missed a chained call's receiver, which the parser gives as a schema.
The SQLite example demands the same columns of all segments, but can compare only those of one server.

**Fix.** The DuckDB example counts only names that a FROM clause surely exposes, so what it does not understand is refused. The first part of a dotted name or a chained call counts as a use.
Python has no parser for SQLite. So that example compiles the statement with one more column for each name in it, and refuses if the program differs from that with an unrelated column.

**Considered.** SQLite's authorizer reports each column that is read, but cannot tell a name from a `*`.

**Tests.** `TestAnAliasDoesNotStandInForAColumnThatAServerLacks` and `TestTheSQLiteExampleLetsNothingStandInForAColumnThatItLacks`.

**Limit.** The SQLite example does not check `GROUP BY` and `HAVING`, where aliases are usual. If only some servers have a column of such an alias's name, they use the column.

**Cost.** In SQLite, an alias in `WHERE` or in an expression of `ORDER BY` must be written out, and text needs single quotes. Each query is compiled once more for each distinct word in it.

**Since replaced**, in [SQLite](sqlite-alias-in-group-by-depends-on-the-server.md) and in [DuckDB](duckdb-reads-a-number-by-its-servers-type.md), which ended that limit.
