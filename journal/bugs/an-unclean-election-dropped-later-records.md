# An unclean election dropped records that came after it

**Found by** an independent, model-run tester.

**How it showed.** A partition was cut from 100 records to 60, and then got 50 more. Answers and sealed files had 10 of those, and the mark ended by itself.

**Cause.** Readers knew only an offset, and took the new log for the old once it was long enough.

**Fix.** A position has the epoch of the record before it, also in the `uri`. Each fetch sends it, and Kafka says where the logs part. Readers stop there until `x_kafka_skip_lost`, which keeps the rows of both logs.

**Test.** `TestAReaderStopsWhereAnUncleanElectionHasPartedTheLogs`, `TestAfterAnUncleanElectionBothLogsAreKeptOnAnOperatorsWord`.

**Cost.** The `uri` has the epoch only from format 8, and from a partition's next seal.
