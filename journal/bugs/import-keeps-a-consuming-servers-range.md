# An import kept the range of a segment that a server was still consuming

**Found by** an independent, model-run reading of the Pinot import.

**How it showed.** A segment was ONLINE in the ideal state and still CONSUMING in the view. With the servers' `/metadata`, it was imported with the range of the rows read so far, so a query of later times skipped it.

**Cause.** The servers' metadata has no status, and then only the ideal state was asked whether the segment still grows.

**Fix.** The servers' range and checksum are not kept while any replica in the view is CONSUMING. The controller's records have a status, and are believed as before.

**Test.** `TestAServersRangeOfASegmentThatItStillConsumesIsNotKept`.

**Later.** [Metadata from before a commit](pinot-metadata-from-before-a-commit.md) is caught beside a view from after it, too.

**Cost.** Such a segment matches every query until the next import.
