# Three small differences from PostgreSQL

**Found by** a model that compared statements with PostgreSQL 15.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sum(a / n) FILTER (WHERE n > 0) OVER ()` failed for dividing by zero | DuckDB works out the arguments of rows that a filter leaves out. The dialect hid their divisors only in a plain aggregate. | It does so in a window too, but not within an aggregate that the window sums. |
| A division by zero had the SQLSTATE 42000 | Every error of DuckDB's had that. | It has 22012. |
| `generate_series(1, 2)` as a source gave `int8` | The dialect took it for `int4`, but wrote no cast. | The source is a subquery with that cast. |

**Tests.** `TestPostgreSQLsDialect/zeros` and `/series`.
