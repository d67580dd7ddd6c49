# One bit in a copy's description moved its rows to another tenant

**Found by** an independent, model-run tester.

**How it showed.** In a stopped server's `ID.json`, `tenant=t06` became `tenant=t07`. That server then counted 110 rows of t07 for 10.

**Cause.** The Parquet file was checked against its description, and the description against nothing.

**Fix.** The description ends with a checksum, which the last release ignores, and must name its file's id. One with no checksum gets it at the first start.

**Tests.** `TestADamagedDescriptionIsNotBelieved`.

**Cost.** One sync for each copy, at the first start after the upgrade. Damage from before that start cannot be seen.
