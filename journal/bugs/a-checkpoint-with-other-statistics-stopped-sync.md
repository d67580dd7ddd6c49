# A checkpoint with other statistics stopped `sync`

**Found by** an independent, model-run tester.

**How it showed.** After a Delta checkpoint with no statistics, or with an infinity in them, each run failed with "its table's log does not have" a file.

**Cause.** A file's hash had its count of rows, which is an optional statistic. A process that began at the checkpoint lacked it, and one that came by the commits had it.

**Fix.** The hash leaves the count out. A segment also keeps its range of time when the log no longer states it, or two watchers would undo each other's work.

**Test.** `TestAFileThatIsAddedAgainHasAnotherHash`, `TestAFileKeepsItsRangeWhenTheLogForgetsItsStatistics`.

**Cost.** None beyond [the new hashes](../what-names-a-lakes-file.md). It takes effect once the upgrade is finished.
