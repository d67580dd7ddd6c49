# TABLESAMPLE after a table was passed over

**Found by** an independent, model-run tester of SQL.

**How it showed.** `SELECT count(*) FROM t TABLESAMPLE 5 ROWS` counted every row. `AT (VERSION => 1)` read the latest version. Both were meant to be refused.

**Cause.** A table's name was resolved to a new node, which had neither clause, before the statement was vetted. The test had only `USING SAMPLE`, which belongs to the SELECT.

**Fix.** The new node keeps both, so both are refused.

**Test.** `TestWhatCannotBeSplitRightlyIsRefusedByName`.
