# The DuckDB example changed values to unite files

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A move put a file whose `id` was an all-null DOUBLE beside one of BIGINT ids, and 100 distinct ids became 1. Beside an all-null VARCHAR, a maximum of 11 became "9".

**Cause.** `union_by_name` finds a common type for any two, whether or not it holds their values.

**Fix.** The engine records each segment's columns, and which are all null. Those take the others' type. Integers widen. Small ones at first widened to DOUBLE too, which made the text of 10 `10.0`.
With any other mix, the column is replaced by an error, so only a query that reads it is refused.

**Tests.** `TestAFileChangesNoValueOfAnother` and `TestAnIntegersTextDoesNotDependOnItsServersOtherSegments`.

**Limit.** A server knows only the segments that it is asked for. So whether a query is refused, for mixed types or for a column that they all lack, depends on
placement. A column of other servers' segments and a misspelt one give it the same request over the same files. To read both as null would answer a typing mistake with a
complete count of 0, so both are refused (`TestAColumnOfOtherServersSegmentsIsNull`). To end that, a table would need a declared schema.

**Cost.** One more pass over each file, when it is loaded and when the server starts. Any integer beside a DOUBLE is refused.

**Since replaced.** [The query now lists the columns](duckdb-reads-a-number-by-its-servers-type.md), which ended that limit.
