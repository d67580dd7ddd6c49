# A Pinot import joins a dropped hybrid table again

**Found by** the model that fixed [that import's settings](pinot-import-ignores-its-base-for-settings.md).

**How it shows.** A Pinot import of both halves is run again with its old base, after their hybrid table was dropped. It joins them again, and so undoes the drop.

**Cause.** An import that has the history guards its join by the version of its own dry run, which is later than the drop.

**Not fixed.** The hybrid table itself could be held to the base. That was not tried.

**Test.** `TestAPinotImportThatIsRunAgainLeavesADroppedHybridTableDropped`, which is expected to fail.
