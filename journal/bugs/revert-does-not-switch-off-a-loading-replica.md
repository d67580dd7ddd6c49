# A revert did not switch off a replica that was still loading

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** A replica was switched on by mistake while its server was stopped. The revert, or the import of an earlier export, found nothing to do. The server returned, and the replica took queries.

**Cause.** A `put` does not switch off a replica that is offline already, so that a line which is read and put back pins no passing fault. But a revert's line and an export's list only what writers switched off.

**Fix.** That exception does not apply to a revert's lines, nor to one with `"switched_off":true`, which a `put` may have too.

**Test.** `TestARevertOrAnExportSwitchesOffAReplicaThatIsStillLoading`.

**Cost.** A leader of the earlier release refuses such an import, and names the field.
