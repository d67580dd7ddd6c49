# Retention barred every file whose base had left the log

**Found by** the model that wrote [the rule for bases](../bases.md).

**How it showed.** A backfill took longer than the log lasts. Its table lost a segment meanwhile, by retention or a stream's commit, and the import got 409 though it would undo nothing.

**Cause.** The store recorded when a table last lost data, and not which name did.

**Fix.** It [lists the names](../changed-names.md), and judges each line by its own.

**Test.** `TestRetentionBarsNoFileOfNewSegmentsWhoseBaseHasLeftTheLog` and `TestTheListOfNamesIsExactForEveryBaseThatItVouchesFor`.

**Cost.** That of the list. A base that it does not reach is refused as before.
