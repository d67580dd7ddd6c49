# A revert across a change of handover lost a day

**Found by** an independent, model-run tester.

**How it showed.** A day was pushed by time and its live segment dropped. The table was then joined by segments. An unforced revert of the push left 107 rows of 157, and one of the drop gave 207.

**Cause.** The revert asked only whether undone history lay before the present boundary, and by segments there is none.

**Fix.** A join speaks of both halves as they are. A revert needs `force` to change the data of a table that a later version has joined (`premise.Joined`).

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** Harmless reverts from before a join need `force` too.
