# Retention dropped a side table's segments

**Found by** an independent, model-run tester.

**How it showed.** A side table was given `retention=1d`, and the balancer dropped two of its three days. The manual says that retention keeps all of a side table.

**Cause.** A swap leaves that setting out of a side table, but nothing looked at one that was set later.

**Fix.** A side table is exempt, as a live half is, in the balancer and in the store. The balancer reports the setting as a target that it cannot meet.

**Test.** `TestRetentionDropsNothingFromASideTable`.

**Cost.** A side table goes only by `drop_table`.
