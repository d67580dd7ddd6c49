# The test of stored data read a log that it had asked to have trimmed

**Found by** a run of the whole suite: `TestDataOfEachReleaseOpensWhole` got 410 for the log's oldest version, once.

**Cause.** The test was wrong. It sets `--log-keep=1`, and then read the oldest version's number, and the log from there. A trim came between the two, and the 410 was right.

**Fix.** The two comparisons that follow the trim never looked at the log, so they no longer read it. The first comparison reads and compares it as before. Nothing in the product changed.
