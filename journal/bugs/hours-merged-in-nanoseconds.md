# Two hours were one in a column of nanoseconds

**Found by** an independent, model-run tester.

**How it showed.** When clocks went back, `date_trunc('hour', ts)` gave one hour of 120 events for two of 60, and `ts + INTERVAL '1 day'` was an hour early.

**Cause.** Two rules tested for one type, where they meant its class.

**Fix.** Both take any instant. A sum keeps its nanoseconds, and a truncation drops them without rounding.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** Each takes a few more steps for a row in nanoseconds. That was not timed.
