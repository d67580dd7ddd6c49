# A revert hid a day behind a boundary

**Found by** a model that looked for a successor to each of the 117 tests of 0.6 that have gone. Most went with their features, or had one. A rule for unconverted tables had stayed, and had no test.

**How it showed.** The test that was written for it failed. On a table with `handover=time`, the revert of a push that a later version had covered needed no force. The boundary stayed, so neither half was read for that day. 0.6 refused it. No release had the fault.

**Cause.** The store knows a small revert by the segments that it brings back. One that only drops brings back none.

**Fix.** The revert puts each segment that it drops from such a history to the same rule, before it writes.

**Test.** `TestARevertTakesNoHistoryFromBeforeAnUnconvertedTablesBoundary`.

**Cost.** As with any other revert there, taking back a mistaken late file needs `force` until the table is converted.
