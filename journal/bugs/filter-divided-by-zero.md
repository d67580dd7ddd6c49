# An aggregate divided by zero in rows that its FILTER left out

**Found by** a model that compared statements with PostgreSQL 15. `sum(price / n) FILTER (WHERE n <> 0)` failed here.

**Cause.** DuckDB works out an aggregate's arguments for every row, and filters afterwards.

**Fix.** In PostgreSQL's dialect each divisor is NULL where the filter does not hold. A window's `FILTER`, and other failures such as a cast's, are as before.

**Test.** The section on formulas as keys and in sums of `statements.txt`.
