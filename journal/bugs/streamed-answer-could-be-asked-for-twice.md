# A streamed answer could have rows twice

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** It was not seen on a cluster. It needs an unconverted hybrid table whose history has a row with no time, and an answer that is too large to hold.

**Cause.** A server rejects such a row, and the gateway then asks again with the row counted in the history. A streamed answer used the same function, so it would have begun again after rows had left, and ended as complete.

**Fix.** Once rows have left, the second request is refused, with advice to convert the table.

**Test.** `TestAStreamThatHasPassedOnRowsIsNotAskedForAgain`, with a scripted router.

**Cost.** Such an export is refused until the table is converted.
