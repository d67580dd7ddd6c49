# A compacted topic lost rows that answers had

**Found by** an independent, model-run tester.

**How it showed.** Answers had 101 rows. After a restart they had 11 or 101, by replica, and 11 were sealed. Nothing warned.

**Cause.** A growing segment's rows follow from its `uri` only if Kafka keeps every record from that offset on.

**Fix.** `ingest` reads `cleanup.policy`, and makes no table of a compacted topic. A table that has one already is marked, and still sealed. A long `min.compaction.lag.ms` is no excuse, since a backlog or a stopped `ingest` outlasts it.

**Test.** `TestACompactedTopicGetsNoTable`.

**Cost.** Compacted topics can no longer be read. `ingest` needs `DescribeConfigs` on the topic.
