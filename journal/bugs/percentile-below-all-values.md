# A percentile of equal prices was below them all

**Found by** an independent, model-run tester.

**How it showed.** The scan gave 9.989999999999998 as `quantile_cont(price, 0.99)` of twenty prices of 9.99, so `HAVING` dropped the group.

**Cause.** The scan rounded both products of the blend. DuckDB fuses one with the sum. The generated tests allow a part in a billion, and the exact ones had only round values.

**Fix.** The scan fuses the same two operations.

**Test.** `TestQuantilesAreBlendedToTheLastBitAsDuckDBDoes`, in both dialects.

**Cost.** None.
