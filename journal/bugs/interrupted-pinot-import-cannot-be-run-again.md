# An interrupted Pinot import could not be run again

**Found by** an independent, model-run tester of [an earlier fix](pinot-import-ignores-its-base-for-settings.md), before any release had it.

**How it showed.** A table had its new partition count and its old segments, as a run that is cut short leaves it. The import, with the same base, got 409.

**Cause.** Any change of `partition_checked` since the base was taken for a withdrawal, and a new count changes it too.

**Fix.** The import asks the log whether the present scheme has had a check since the base.

**Test.** `TestAPinotImportsSettingsAndJoinAreHeldToItsBase`.
