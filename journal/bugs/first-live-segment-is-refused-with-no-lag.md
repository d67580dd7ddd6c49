# A first live segment was refused although there was no lag

**Found by** an independent, model-run test of the Pinot import, which lists a stand-in segment before a table's lineage.

**How it showed.** Under `boundary_lag=0`, the first import of both halves got 409 and was asked for `whole_from`.

**Cause and fix.** The store saw that there was no lag only by comparing two times of the history, which had none yet. It reads the setting then.

**Test.** `TestHalvesThatAreJoinedWithNoLagMayBeFilledInEitherOrder`.
