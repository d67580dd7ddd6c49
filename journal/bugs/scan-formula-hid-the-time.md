# A formula hid the time, so every segment was read

**Found by** `TestAnyTypeOrUnitOfTimePrunesAndLosesNoRow`, while [the scan was widened](../wider-scan.md). It was never released.

**How it showed.** `WHERE ts = '1969-12-27 00:00:01.000333'` on a `TIMESTAMP_NS` column read three segments, and not one. The answer was right.

**Cause.** The scan has no such type, so the test became a formula. Only tests of bare columns narrow a scan's range.

**Fix.** DuckDB answers if a formula in `WHERE` reads the time and nothing else gives the range a start, reads the key and nothing else names one, or reads a column with bounds.

**Test.** That one, and `TestAStatementIsLeftToDuckDBWhereThatMayReadFewerSegments`.
