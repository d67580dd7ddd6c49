# Both examples refused some sound SQL with aliases

Found by an independent, model-run test of the example engines. It came with [the checks that no alias stands in for a column](duckdb-alias-still-stands-in-for-a-column.md); a98e576 answers these statements.

| Example | Refused | Cause | What worked |
| --- | --- | --- | --- |
| SQLite | `SELECT *, ms * 2 AS n FROM events ORDER BY n`, or such an alias used outside its subquery | The check adds a trial column of the alias's name, and `*` puts it ahead of the alias | The alias before the `*`, or a list of columns |
| DuckDB | `SELECT count(*) AS t FROM t WHERE t.price > 1` | A qualifier is taken for a column, as a struct's name would be | Another alias |
| DuckDB | An alias that repeats a name which a subquery selects as `c.n` or `c.*` | The check does not follow qualified names | Another alias |

**Weighed at first, and not built.** In SQLite, a column of that name on another server really would come first, so exempting an alias after a `*` lets servers sort or filter by different things. Its header could be trusted instead, which asks for the same columns in all segments, but nothing enforces that across servers.
In DuckDB the check would have to resolve each qualifier to a table in scope. A mistake there gives a wrong answer, whereas each of these refusals can be reworded.

**Fix.** Neither example guesses any more which names may be columns elsewhere. In SQLite [the server that has the column checks](sqlite-alias-in-group-by-depends-on-the-server.md), and in DuckDB [the query lists the columns](duckdb-reads-a-number-by-its-servers-type.md).

**Tests.** `TestTheSQLiteExampleTakesAnAliasAfterAStar` and `TestAQualifiedNameIsNotTakenForAnAlias`.
