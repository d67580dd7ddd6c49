# A large prune dropped a segment that it reported as kept

**Found by** an independent, model-run test of imports.

**How it showed.** An import that only dropped segments was staged. A writer then corrected one's range with a `put` of the same data. The import counted it in `kept`, and dropped it.

**Cause.** The job took such a `put` for a change of the segment. The stage took it for a move, and only noted it, which stops no import but a swap.

**Fix.** A change to what is said of a segment's data is carried into the stage, like a change of the data.

**Test.** `TestAWritersCorrectionOutlivesAStagedDropAndAMoveDoesNot`.

**Cost.** None.
