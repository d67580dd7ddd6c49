# A group with no distinct value was lost

**Found by** `TestValidPostgreSQLGetsItsValueOrARefusal`, minutes after [large statements](../large-statements.md) were added. It was never released.

**How it showed.** `avg(DISTINCT x)` by group gave 53 rows, and not 56.

**Cause.** The last step had begun to unnest each group's distinct values. A group whose values were all NULL, in a query with no other aggregate, then had no row. Over a thousand generated queries had missed it.

**Fix.** A list of one NULL is unnested beside them.

**Test.** `TestAGroupWithNoDistinctValueIsStillThere`.
