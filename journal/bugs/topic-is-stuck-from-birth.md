# A topic with a backlog was stuck from its first version

**Found by** an independent, model-run tester.

**How it showed.** Servers took 14 s to read a backlog, and Kafka deleted its first records meanwhile. The new table was stuck, and the only cure dropped 10,000 rows that its answers had.
On a topic whose retention deletes more often than servers can read it, the cure would have failed in the same way.
And if the partition's leader moved in that time, each load failed and `ingest` exited.

**Cause.** A sealer began only once its segment was listed, so it began last, at the very records that go first. And records that a sealer held were called lost, so `x_kafka_skip_lost` would pass over them.

**Fix.** Sealers begin as soon as their segments are proposed. While a sealer has the only copy of some records, the table waits for its commit.
A load that has read some records tries a failed fetch again for 10 s.

**Tests.** `TestABacklogIsSavedWhileServersStillReadIt`, `TestRecordsThatASealerHasReadAreNeitherCalledLostNorSkipped`, `TestALoadOfABacklogOutlastsAMoveOfItsLeader`.
