# An unrecorded copy ignored successors in other tables

**Found by** an independent, model-run tester.

**How it showed.** Before `upgrade finish`, a copy was unloaded though its successor in another table was lost.

**Cause.** Such a copy was weighed against its own table alone.

**Fix.** Until the roll call, it is weighed against every table.

**Tests.** `TestUntilTheRollCallAnUnrecordedCopyWaitsForEveryTable`.

**Cost.** Until then, one unconfirmed segment keeps every unrecorded copy.
