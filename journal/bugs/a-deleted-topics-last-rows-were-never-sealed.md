# A deleted topic's last rows were never sealed

**Found by** an independent, model-run tester.

**How it showed.** `x_kafka_skip_lost` did nothing while the topic was missing. After a restart every query was refused, and with a new topic the table had 50 rows of 150.

**Cause.** A seal needs a growing successor, and no server could load one of a missing topic.

**Fix.** On the setting, `ingest` seals what [the tape](../kafka-tape.md) has. Each successor is *closed*: it has no rows and no progress, and loads without Kafka.

**Test.** `TestADeletedTopicsRowsAreSealedAndOutlastARestartOfTheirServer`, `TestWhatWasReadOfADeletedTopicIsSealedAndItsSuccessorIsReadFromTheStart`.

**Cost.** It needs format 8.
