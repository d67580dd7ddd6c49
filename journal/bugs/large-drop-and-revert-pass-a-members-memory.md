# The drop of a large table, and its revert, pass a member's memory

**Found by** an independent, model-run tester.

**How it shows.** A table of millions of segments is dropped, or that is reverted. A member can run out of memory. With 2.2 million, the drop took 1.3 GiB and the revert 2.8.

**Cause.** `history.Undo` spells the whole table out, and a revert decodes it whole. The limit on a revert's names counts only switches.

**Not fixed.** Both could be streamed. That was not tried. The test counts the segments that a revert holds. It does not measure memory, or show the drop's own.

**Test.** `TestARevertOfADroppedTableHoldsNoMoreSegmentsThanItsLimit`, which is expected to fail.
