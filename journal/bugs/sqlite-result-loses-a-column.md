# The SQLite example lost a column whose name came twice

**Found by** an independent, model-run test of the example engines.

**How it showed.** `SELECT a.time, b.time FROM events a, events b` gave rows of one column. With the aliases `n` and `N`, both had the first one's value.

**Cause.** A row became a JSON object by way of Python's `sqlite3.Row`, which finds the first column of a name, in either case.

**Fix.** Values are taken by position, and a result that has one name twice is refused.

**Test.** `TestTheSQLiteExampleLosesNoColumnOfAResult`.

**Cost.** `SELECT time, *` is refused too, though its two values are equal.
