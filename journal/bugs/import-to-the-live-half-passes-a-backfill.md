# An import to the live half passed a backfilled rebuild

**Found by** a model-run tester.

**How it showed.** A late file that both had read counted twice.

**Cause.** An import looked only for segments that a rebuild gave to its own table.

**Fix.** A rebuild's segments also count for each table that it read and gave nothing.

**Test.** `TestARebuildWithABackfillIsGuardedAgainstTheLiveHalfToo`.

**Cost.** None known.
