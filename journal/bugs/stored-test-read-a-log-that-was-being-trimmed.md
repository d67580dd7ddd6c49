# The test of stored data read a log that it had asked to have trimmed

**Found by** a run of the whole suite: `TestDataOfEachReleaseOpensWhole` got 410 for the log's oldest version, once.

**Cause.** The test was wrong. It sets `--log-keep=1`, and then read the oldest version's number, and the log from there. A trim came between the two, and the 410 was right.

**Fix.** If the read fails and the oldest version has moved on, the test looks again. Nothing in the product changed.

**What failed.** The first fix did not read the log after the trim, since those comparisons ignore it. A second reader judged that weaker: it no longer showed that the log can be read after a restore.
