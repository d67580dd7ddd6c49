# The scan started an hour by another offset than PostgreSQL's

**Found by** generated statements, compared with PostgreSQL 15. On Lord Howe Island, whose clocks go back by half an hour, `date_trunc('hour', tz)` made one group of two.

**Cause.** PostgreSQL keeps a time's own offset when it truncates to an hour, and DuckDB does not. The scan took the two for equal unless the hour's start is skipped or shown twice. That fails where clocks change within an hour.
Tests missed it because another row of the same statement was declined.

**Fix.** The scan declines an hour whose start has another offset than the time has.

**Test.** `TestAnHourInWhichClocksChangeIsRightOrDeclined`.
