# A restore's orphans had ranges and URIs that their writer had withdrawn

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A writer corrected a segment's range, partition and `uri` under the same `content`, and the store was lost. Added again from `orphans`, it gave complete answers of 0 rows for 100.

**Cause.** Such a correction reloads nothing, so no server hears of it. The report printed a server's line whole.

**Fix.** A line with a `content` has only what cannot change under one id. The whole line is under `as_loaded`, to be checked with the writer.

**Test.** `TestAnOrphansLineHasNothingThatAWriterMayHaveCorrected`.

**Cost.** Until its full line is put, such a segment is asked by every query, never expires, and cannot be loaded elsewhere.
