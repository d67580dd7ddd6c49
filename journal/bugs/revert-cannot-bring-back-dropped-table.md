# A revert did not bring back every dropped table

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Reverting the drop of a hybrid table's empty live half exited 0 and did nothing, so queries stayed refused. For a table whose partitions had gone from 16 to 8,
it got 400 over a segment of partition 12.

**Cause.** Only a segment makes a table, and an empty one had none to restore. And a restored segment was held to the present count, as a new one is.

**Fix.** The revert adds a segment and drops it in one change, which leaves the table, and then sets its settings. It does so only if the table had been empty: one whose
segments cannot return would give complete answers without them. A change that states a table's `partition_former` may use the numbers of those schemes. A revert does state it,
and so does the import of an export.

**Tests.** `TestARevertBringsBackAnEmptyTable` and `TestSegmentsOfALargerFormerSchemeComeBackWithoutForce`.

**Not chosen.** An op that makes an empty table. A leader of the earlier release would refuse it.

**Cost.** In a store with no servers at all, an empty table is named as kept.
