# Memory that was set aside for formulas sent the newest files to DuckDB

**Found by** the first run of `peers mixed` on 100 million rows after [the scan was widened](../wider-scan.md). It was never released.

**How it showed.** The cluster answered 4,250 a second, at 5.3 ms of servers' CPU each. Once files were replaced, it refused 45% of 2,130 a second. No answer was wrong.

**Cause.** By arithmetic, since no metric showed it: each server's columns took 1.3 GB, and those being decoded up to 0.3 more. A quarter of the 2 GiB was kept for formulas, which used a tenth of that.
A column that does not fit is left to DuckDB, and the last to come are those of the newest files, which most statements read.

**Fix.** Columns may take what formulas leave. Times of whole milliseconds take half the bytes, and `tidemark_server_column_bytes` shows the total.

**Test.** `TestTwoCachesShareOneLimit`. `peers mixed` now prints that total, and how many answers DuckDB gave.
