# Retention barred every file whose base had left the log

**Found by** the model that wrote [the rule for bases](../bases.md).

**How it showed.** A backfill took longer than the log lasts. Its table lost a segment meanwhile, by retention or a stream's commit, and the import got 409 though it would undo nothing.

**Cause.** The store recorded when a table last lost data, and not which name did.

**Not fixed.** [A list of the names that changed](../changed-names.md) was built, to judge each line by its own name. It passed a file whose rows a prune had rebuilt under another name, so it was undone.

**Test.** `TestRetentionBarsNoFileOfNewSegmentsWhoseBaseHasLeftTheLog`, which is expected to fail.
