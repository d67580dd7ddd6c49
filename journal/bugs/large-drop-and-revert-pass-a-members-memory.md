# The drop of a large table, and its revert, pass a member's memory

**Found by** an independent, model-run tester.

**How it shows.** A table of millions of segments is dropped, or that is reverted. A member can run out of memory. With 2.2 million, the drop took 1.3 GiB and the revert 2.8.

**Cause.** `history.Undo` spells the whole table out, and a revert decodes it whole. The limit on a revert's names counts only switches.

**Fix.** A revert packs a drop of over 100,000 segments as it scans them, and streams them as it does a large import's. With 2.2 million, the member's peak in the revert fell to 926 MiB.

**Test.** `TestARevertOfADroppedTableHoldsNoMoreSegmentsThanItsLimit`.

**Cost.** Such a drop counts toward a revert's limit of 1,000,000 names, if other versions in the range change the same segments.

## The drop

**Fix.** The undo record is encoded straight from the table, with the same bytes as before, and readers scan it. The check of an earlier `if_version` keeps only a hash of each name.
On one real member, the drop's peak fell from 1.3 GiB to 771 MiB with 2.2 million segments, and from 5.0 GiB to 2,232 MiB with 10 million.

**Tests.** `TestADroppedTableIsRecordedAndGuardedWithNoListOfItsSegments` and `TestARecordOfAWholeTableIsThatOfItsSegments`.

**Cost.** The table is scanned several times for its record, and a reader decodes that at each pass. The time was not measured.

**Still open**, known from reading. These keep something for each dropped segment: an import into that table with a base before the drop, a revert that is running as it commits,
and the revert of a drop that also puts or drops single segments. `TestNoJobKeepsARecordOfEachSegmentOfADroppedTable` counts the records of the first and the last, and is expected to fail.
