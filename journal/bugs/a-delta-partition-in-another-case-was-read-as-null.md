# A Delta partition in another case was read as NULL

**Found by** an independent, model-run tester.

**How it showed.** A log spelt a partition column `country` where its schema had `Country`. The column was NULL in every row.

**Cause.** The column was matched in any case, but its value was looked up in the exact one, and a miss was taken for NULL.

**Fix.** The value is matched in any case too. A missing entry is NULL only if the file has no entry that is left over, and otherwise the file is refused.

**Test.** `TestADeltaPartitionIsNullOnlyIfNoEntryCouldBeItsOwn`.

**Cost.** None.
