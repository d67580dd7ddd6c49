# A join with no boundary committed over new history

**Found by** an independent, model-run tester.

**How it showed.** History was added while the join waited for its stream's load. Both passed: 7 rows for 107.

**Cause.** The history's size was read when the draft was made, and a draft outlives edits to segments that it does not name.

**Fix.** The checks of joins and of second commits are part of `Draft.CheckTables`, which runs on the true head.

**Test.** `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder`.

**Cost.** A few look-ups in the sequencer's queue.
