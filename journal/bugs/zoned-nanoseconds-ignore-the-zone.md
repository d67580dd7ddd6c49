# Instants in nanoseconds ignored the time zone

**Found by** an independent, model-run tester.

**How it showed.** In Tokyo, `ts >= DATE '2024-03-02'` counted 24 rows for 33. In New York, a condition on `TRY_CAST(ts AS DATE)` counted 0 for 100. One file of nanoseconds with no zone took the zone from all the others' times.

**Cause.** Three faults of DuckDB 2.0.1 with `TIMESTAMPTZ_NS`. Most of its casts to and from types with no zone go by UTC. So do its casts of statistics, plain `CAST` too. And a union drops the zone to keep nanoseconds.

**Fix.** Outside UTC, the planner looks for such a cast in the bound plan. If there is one, the statement reads its instants in microseconds, and fails on a value that this would change. To do so always would have failed statements that are right.
Servers keep conditions from such files' statistics. A widened type keeps its zone, and servers cast to it by way of `TIMESTAMPTZ`.

**Tests.** `TestInstantsInNanosecondsKeepToTheQuerysZone`, `TestTimesKeepTheirMeaningOutsideUTC`, `TestAWiderTypeKeepsAZone`.

**Cost.** Only for tables with that type. Planning takes two more calls, and outside UTC three. Outside UTC, servers skip no row groups, though routers still skip files.
