# A put that swapped online and offline replicas skipped the last-copy rule

**Found by** an independent, model-run test.

**How it showed.** A segment was on s0, and on s1, which was down. A `put` of `replicas: [s1], offline: [s0]`, as in an old export, got 200, and queries were refused.

**Cause.** A segment whose set of servers stayed the same was not questioned. That was meant for the `replica` op, but held for any.

**Fix.** A line that takes a replica offline and leaves some online is judged like any other.

**Test.** `ops/testdata/swaps.txt`.

**Cost.** None beyond the refusal.
