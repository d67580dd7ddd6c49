# A Pinot merge that began after the lineage was fetched counted twice

**Found by** an independent, model-run test.

**How it showed.** An import had the lineage, the view and the metadata. A merge was uploaded between the first two requests, and answers had 60 rows for 30.

**Cause.** The metadata could stand in for the ideal state, since it too lists every segment. But it is fetched last, so it cannot keep out what is newer than the lineage.

**Fix.** An import needs the ideal state, or `--trust-view`. To refuse only merged segments that overlap others would miss a push that replaces segments, which nothing marks. To ask only of tables with a lineage would miss the first replacement.

**Test.** `TestPinotsImportKeepsAnswersRight`, in "files that cannot show every segment need trust".

**Cost.** A script that left out the ideal state must fetch it.
