# A Pinot server's range from before a commit was kept

**Found by** an independent, model-run test.

**How it showed.** The servers' metadata was fetched while a segment consumed, and the view after its commit. A query of its last hours skipped it.

**Cause.** Only a `CONSUMING` replica cast doubt on the servers' range.

**Fix.** A stream's segment that the servers describe with no CRC counts as uncommitted. Pinot's `SegmentMetadataImpl` gives a consuming segment the least long as its CRC. To doubt each stream's last segment instead would miss a server that lags the commit.

**Test.** `TestAServersRangeFromBeforeACommitIsNotKept`.

**Cost.** Such a segment matches every query until the next import.
