# An interrupted import loaded too many segments twice

**Found by** `TestAnInterruptedImportShowsNothingAndResumes`, which failed about once in five runs.

**Cause.** The test allows what two parts in flight can waste. An import had come to send up to eight, one more for each quick part. So after six of its fourteen parts, all the rest could be loaded and not yet committed.
An election gives those new ids, and their first copies are [in doubt](../copies-in-doubt.md) for a day. Only quick parts widen the window, so a busy machine hid it: six runs passed there. With every part counted as quick, three of eight failed, with 1,335 to 2,067 loaded twice where 786 are allowed.

**Fix.** Beyond two, a job has in flight at most an eighth of the parts that it has committed. That test is unchanged. With every part counted as quick it passed eight times of eight, with 237 loaded twice.

**Test.** `TestAJobSendsMorePartsAtOnceOnlyWhileTheyAreQuickAndOthersIdle` holds the bound at every part, in simulated time.

**Cost.** An import reaches eight in flight after 64 parts, or about 240,000 segments. That was not timed.
