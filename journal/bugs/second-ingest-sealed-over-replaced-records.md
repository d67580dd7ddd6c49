# A second `ingest` sealed over records that an election had replaced

**Found by** an independent, model-run tester.

**How it showed.** One `ingest` had read 100 records when an unclean election cut the log to 60. A second, which had been down or paused, read the new log and sealed it. The 40 rows left the table, and the mark ended by itself. With two `ingest`s and random faults, 3 of 7 elections lost rows.

**Cause.** Only readers that were past the cut knew of it, and they waited for an operator. The table had no record of it.

**Fix.** A sealer commits as soon as Kafka says that the logs part. Its successor has the old epoch, which stops every reader. Servers load that successor with no rows and no progress.

**Test.** `TestRowsThatAnElectionReplacesAreSealedAndAnIngestThatNeverSawThemStopsToo`, `TestReplacedRecordsAreSealedAtOnceIfTheirSuccessorCanHaveAnEpoch`.

**Cost.** Until `x_kafka_skip_lost`, the table's `progress` promises no row. Rows that only servers had read leave answers at that commit. It needs format 8, and the second `ingest` still wins if it commits first.
