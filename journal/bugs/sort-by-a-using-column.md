# A sort by a USING column went by the other table

**Found by** an independent, model-run tester.

**How it showed.** `SELECT v.country AS sent, c.country … LEFT JOIN countries c USING (country) … ORDER BY country` was sorted by `v.country`.

**Cause.** The scan knew an item only by its alias. An item with none has its column's name, which hides the tables' columns in `ORDER BY`.

**Fix.** The scan declines unless such an item is just the column that the bare name would mean.

**Test.** `TestASortByANameThatAJoinMergesGoesByTheItemOfThatName`.

**Cost.** DuckDB answers those statements, by parts.
