# A damaged manifest crashed `up`

**Found by** an independent, model-run tester.

**How it showed.** One flipped bit in an Iceberg manifest's header made `up` panic, with its whole cluster. 3 of 160 flips did that.

**Cause.** The library follows a field that it has not found.

**Fix.** A panic is that table's error wherever a library decodes its log, manifests or deletion vectors.

**Test.** `TestADamagedManifestIsAnErrorAndNoPanic`.

**Cost.** None.
