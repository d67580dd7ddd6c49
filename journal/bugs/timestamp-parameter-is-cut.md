# A timestamp parameter is cut at the microsecond

**Found by** the model that fixed [how times are read](time-parameter-read-as-another-time.md).

**How it shows.** A `TIMESTAMP` parameter has digits past the microsecond. They are cut where PostgreSQL rounds them, so a comparison can be a microsecond out.

**Cause.** `timeText` passes every digit on, and DuckDB cuts them.

**Not fixed.** It must round only where the type has no nanoseconds. That was not tried.

**Test.** `TestATimestampParameterIsRoundedToTheMicrosecond`, which is expected to fail.
