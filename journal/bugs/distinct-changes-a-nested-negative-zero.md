# DISTINCT turned a nested -0.0 into 0.0

**Found by** an independent, model-run tester.

**How it showed.** `SELECT DISTINCT atan2(point.x, -1)` lost its negative row.

**Cause.** Servers pick each distinct row's columns with `first`, which keeps a nested value as a sort key.

**Fix.** Nested floats pass through it as text, which is exact. With a VARIANT, servers apply no DISTINCT.

**Test.** `TestDistinctKeepsANestedNegativeZero`.

**Cost.** Servers cast those columns, and send every row where a VARIANT is needed.
