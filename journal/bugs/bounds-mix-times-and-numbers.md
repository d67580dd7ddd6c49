# Bounds ruled out a history whose times were numbers

**Found by** an independent, model-run tester.

**How it showed.** A history had `paid` as epoch seconds, and the live half as a `TIMESTAMP`. With bounds, `paid >= TIMESTAMP '2024-03-01'` left the history out in silence. Without them it is refused.

**Cause.** Bounds keep a time as a number of milliseconds, so the history's seconds were compared with those.

**Fix.** A hybrid table is not skipped by a column that is a time in one half and a number in the other. A kind of its own for times would have changed what segments store.

**Test.** `TestBoundsSkipNoHalfThatHasNumbersForTheOthersTimes`.

**Cost.** Such a column skips nothing, also in the live half.
