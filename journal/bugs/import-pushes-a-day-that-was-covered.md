# Two imports pushed one day

**Found by** an independent, model-run tester.

**How it showed.** Two runs of a daily job imported the same day under their own names, with one base. Both passed: 207 rows for 157.

**Cause.** An import took its cover's `from` from the head, so it could never be wrong.

**Fix.** An import is refused if it adds history at a time that the boundary has passed since its base. If the log lacks the base, it is refused if the history has gained data since, and has some of that time.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse` and `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder`.

**Cost.** Two imports that each have part of a day must leave the cover to the last.
