# In the SQLite example, servers grouped one query by different things

**Found by** a model's reading of [the last fix to aliases](duckdb-alias-still-stands-in-for-a-column.md), and then reproduced.

**How it showed.** For `SELECT price AS cost, count(*) AS n FROM events GROUP BY cost`, a server whose segments had a column `cost` grouped by that, and one without it by `price`. Both answered.

**Cause.** The check was made by the server that lacked the column. It had to guess that any name might be a column elsewhere, so it could not check `GROUP BY` and `HAVING`, where aliases are usual,
and it [refused sound SQL](examples-refuse-sound-sql-with-aliases.md) in other clauses.

**Fix.** The server that has the column checks, since it need not guess. It compiles the statement with each of its columns renamed in turn. If that gives another program, a server without
the column would read the statement in another way, so it refuses. One server's refusal fails the whole query. If no server that is asked has the column, they all use the alias, as one database of their segments would.
Two other names could stand in for a column, and are errors now: an unknown one in double quotes, which SQLite takes for text, and a row number such as `oid`.

**Considered.** A list of columns in the payload, as [the DuckDB example](duckdb-reads-a-number-by-its-servers-type.md) has. SQLite gives each value its own type, so only names had to agree, and this way the payload stays as it was.

**Tests.** `TestTheSQLiteExampleLetsNothingStandInForAColumnThatItLacks` and `TestTheSQLiteExampleTakesAnAliasAfterAStar`.

**Limit.** Segments on two servers can still declare one column with two collations or affinities, against the example's header. Each is then compared by its own.

**Cost.** A statement is refused if an alias has a column's name, and nothing else in it needs that column. `rowid` cannot be read; it numbered a query's scratch copy. A query is compiled once for each column, and no longer for each word.
