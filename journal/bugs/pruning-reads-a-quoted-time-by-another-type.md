# Pruning read a quoted time by another type than DuckDB

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** With `--time`, `ts IN ('…'::TIMESTAMP_NS, '2024-11-02 10:00:00-07')` counted 1 row for 2.

**Cause.** Pruning cast a quoted value to the column's type, and DuckDB to the type of the whole list. A test of each pair of types found two more cases:
`'… 24:00:00'` beside a timestamp lost a day of a `DATE` column, and a `TIMESTAMP_NS` in the hour that comes twice lost one of its two instants, since DuckDB converts the column there.

**Fix.** The range holds a quoted value's reading as each type in the condition. A `TIMESTAMP_NS` beside a zoned column gets the 25 hours' slack. Slack alone, the first idea, does not reach the `DATE` case.

**Test.** `TestPruningReadsAQuotedTimeAsItsNeighboursMakeDuckDBReadIt`.

**Cost.** Such conditions may read a day more on each side.
