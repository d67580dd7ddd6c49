# PostgreSQL's protocol

**Problem.** No SQL client could connect.

## The library

On servers that returned ten fixed rows, pgx's `pgproto3` took 38 µs of CPU a query, and psql-wire 124 to 138 µs. `pgproto3` was chosen, with `pgtype` for binary values.

## Parameters

DuckDB could bind the values, but the gateway needs them first, to prune. So each becomes a literal in the tree, and the statement is split each time that it runs.

pgx asks for parameters' types before it sends values. I expected a prepared statement to give them. DuckDB 2.0 does for comparisons, casts and `LIMIT`, but not for `n + $1`, `= ANY($1)` or `date_trunc($1, ts)`,
and one such parameter can hide the types of the rest. So `= ANY` is asked as `IN`, each unknown parameter is tried alone, and an operand is tried as a number and then as an interval.
Trying a timestamp too was taken out: for a column with a zone, it would drop the value's offset.

## Types

A timestamp in nanoseconds is sent as text. PostgreSQL's has microseconds, so the choices were to lose digits, or to fail on some rows and not others.

## The catalog

| Option | Outcome |
| --- | --- |
| Recognise each client's queries | Not built. They differ with each release of each client. |
| DuckDB's own `pg_catalog`, over empty tables | Not built. It lacks tables that `\d` reads, such as `pg_policy`, and would describe DuckDB's types and not those that are sent. |
| Put a subquery over literal rows in place of each catalog table | Chosen. The statement is then vetted as any other, sees only the token's tables, and works over HTTP too. All tables' columns must fit in one statement's 32 MiB. |

## Versions

A column or a command tag for the version would break drivers. Parameter status suits programs, but psql does not show it. A notice suits people, but most drivers drop it. Both are sent.
`REPEATABLE READ` is refused, since servers may unload a version's segments while a transaction is open.

## What an independent test found

A model that wrote none of this sent values through psycopg, pgx and JDBC to a cluster of real processes. Results in text and binary agreed. Parameters gave wrong answers:

| Statement | What happened | Now |
| --- | --- | --- |
| `id = $1` with Python's `Decimal('1E+19')`, or with over 38 digits | DuckDB reads such a literal as a double, so 10 rows matched in place of 1. Python writes 0.00000001 in that form too. | The number is written out in full. A fraction that no `DECIMAL` holds is refused. |
| `$1 IS NULL OR price > $1` with an untyped 9.249 | DuckDB gives no type to a parameter whose places differ. As a quoted literal it was rounded to 9.25. | Each place of an untyped fraction is tried alone, once the other values are known. If one is an integer or a decimal, the value is a number. |
| `SET LOCAL timezone = …; SELECT …` in one message | The zone was ignored. A plain `SET` outlived a later error in its message. | Such statements are one transaction, as in PostgreSQL. |

Typing each place as the statement is prepared was not built. The other parameters would be NULL then, and a statement may bind only with real values.

Nested values are written by DuckDB's `to_json`, which parses a JSON value inside them again, and makes doubles of its fractions. Such values are now cast to text first, so they arrive as strings.
