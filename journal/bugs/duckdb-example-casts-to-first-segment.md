# The DuckDB example cast every file to the first one's types

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `price` was an integer in one segment and a double in the next. Its sum was 1025, and 1000 once a move had put both on
one server. `SELECT *` lost columns that only later files had, and a query with no range lost rows whose `time` was null.

**Cause.** `read_parquet` takes its schema from the first file. The range was applied as a filter even when both sides were open.

**Fix.** Files are read with `union_by_name`, and a query with no range has no filter. That could [change values too](duckdb-answer-depends-on-which-files-share-a-server.md), and was replaced.

**Tests.** `TestAnAnswerDoesNotDependOnWhichFileComesFirst` and `TestAQueryWithNoRangeCountsRowsWithNoTime`.

**What that missed.** A row with no time was in neither half of a hybrid table. A server cannot tell a half's range from a user's with one open side. To count the row as earliest would
lose a live one, and to count it on both sides would double one that has been pushed. So such a request is refused if it meets the row: `TestARowWithNoTimeIsNotLostAtABoundary`.
Those requests also lose DuckDB's skipping of row groups by time.

**Cost.** DuckDB reads each file's schema when it binds a query. A grouped count over seven files took 0.4 to 1.4 ms more, on 2.5 to 5.3 ms, in three
runs on a heavily loaded machine. The figures in the example's README were measured without it.
