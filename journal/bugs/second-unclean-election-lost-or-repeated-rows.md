# A second unclean election lost rows, or counted them twice

**Found by** an independent, model-run tester.

**How it showed.** A log was cut from 100 records to 60, and the table went on by `x_kafka_skip_lost`. After a second cut, to 40, it had 30 of the next 50 records. If the first leader was elected again instead, 40 rows counted twice. Neither left a mark.

**Cause.** The place that went back had no epoch, and its readers did not know how far the old log had been read.

**Fix.** The place keeps the epoch that Kafka named. Readers pass a record that has the epoch of the place's gap and an earlier offset, since the table has it.

**Test.** `TestASecondElectionIsNoticedThoughNoRecordHasComeSinceTheFirst`, `TestRecordsThatAnElectionBringsBackCountOnce`.

**Cost.** None. A place knows only the last epoch of the last log that it left, so a returning log's earlier epochs can still repeat.
