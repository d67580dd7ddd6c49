# A large revert never ended beside a stream

**Found by** an independent, model-run tester of [claims](../claims.md), before any release had them.

**How it showed.** The revert of a prune of 399,000 segments, beside 60 commits a second in its table, had not ended after 150 s. The last release took 11 s.

**Cause.** Each segment that had come since was compared with those that return by reading the table again. A growing segment has no range, so all of it was read, and more commits came meanwhile.

**Fix.** The returning segments are read once for each change, into their times and hashes of their origins.

**Test.** `TestALargeRevertDoesNotReadItsTableForEachCommitOfAStream`.
