# Five more corners had DuckDB's meaning

**Found by** a model that aimed 100 statements at [the new resolver](../resolving-names-once.md) and compared them with PostgreSQL 15, and then read the code.

**How it showed.** `USING` on a date and a timestamp gave a date. `0.3 = ANY(ARRAY(SELECT … UNION …))` matched a `real`. A constant beside the same constant as a key of `ROLLUP` became NULL.
A `LATERAL` subquery inside a join with an alias read an outer query's column. `regnamespace` was a number, even as text. By reading, a row before `IN (SELECT …)` compared reals as the array did.

**Cause.** Each was left to DuckDB, or had no known type.

**Fix.** The merged column is written out with its casts, the array and the row's items have their types, and a namespace has its name. The constant key and the doubtful outer name are refused.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The two refusals. A condition on such a merged column is on a cast, and so may not prune.
