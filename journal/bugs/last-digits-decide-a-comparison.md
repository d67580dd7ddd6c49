# A double's last digits decided a comparison

**Found by** a model that compared statements with PostgreSQL 15. `1.1 ^ 2 <= 1.21` was false. An earlier fix refused `=` alone, and left `<=`, tests for zero, sorting and grouping.

**Cause.** DuckDB has no `numeric` of free scale, so roots, powers, deviations and small quotients are doubles.

**Fix.** Small whole powers are multiplied out. For the rest, a type says whether a value is one step from short exact numbers, or has drifted by more arithmetic.
A comparison is refused at a row that is too near to call, and a double that drifts is refused as a key whose ties count.
A statement that decides by such a double is rewritten a second time: steady values are cut to 15 digits, a deviation comes from exact sums so that equal ones tie, and cancellation is refused. Other statements pay nothing for each row.

| Other option | Why not |
| --- | --- |
| Refuse every such sort or test | `ORDER BY stddev(x)` and z-scores are plain use. |
| Cut everything to 15 digits, and refuse nothing | `sqrt(2.0) * sqrt(2.0) >= 2` would be true, and in PostgreSQL it is false. |
| PostgreSQL's own arithmetic, as a function on servers | The last release's servers lack it. It is the only way to match ties past the 15th digit. |

**Wrong guesses.** Equal doubles were first taken for equal values, but `sqrt(2.0)` cut to 15 digits is the literal `1.4142135623731`. And PostgreSQL does not always keep 16 digits: it gave the deviation 1707830.25114 as 1707830.2511.

**Found on the way.** In a subquery, `ORDER BY x` took an outer query's column `x` before the subquery's own item of that name.

**Tests.** `TestPostgreSQLsDialect/digits`, and the sections "last digits" and "scopes" of `test/sql/testdata/postgres/statements.txt`.
