# A Pinot stream pruned by key before it had committed a segment

**Found by** an independent, model-run test.

**How it showed.** A new table had only consuming segments, and its producer hashed otherwise than its config. The import marked its scheme as checked, and a query by key skipped the key's segment.

**Cause.** That no committed segment disagreed was taken for agreement, even when there was none.

**Fix.** A consuming segment keeps its number only once its stream has committed a segment. The import sends `from_rows` only if a committed segment has a partition.

**Test.** `TestAStreamIsNotTakenAsKeyedUntilItHasCommitted` and `TestAFunctionIsVouchedForOnlyIfItWasAppliedToRows`.

**Cost.** Until an import after the first commit, keys read every consuming segment. In a table with upserts they are refused.
