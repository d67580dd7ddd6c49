# A swap misjudged the answers of a topic's servers

**Found by** an independent, model-run tester.

**How it showed.** Beside `ingest --seal-age 1s`, 8 of 100 swaps of a long-past day were refused, with advice to use `--keep`. And a swap passed though the topic's reader had stopped at a bad record, with 50 rows of the day behind it.

**Cause.** A seal between the command's read of the store and its question left no server with that segment. A server took its `readAt` for the end of the topic, but that passes a bad record, an open transaction and a new partition, so that those hold up no move.

**Fix.** If no server can say, and the store no longer lists the segment as it did, the command reads again, up to ten times. A topic's server waits for its progress, and says what holds that back.

**Test.** `TestASwapReadsAgainIfAStreamEndsAsItAsks`, `TestAReplicaThatHasStoppedAtABadRecordIsNotCounted`.

**Cost.** A swap is refused while a topic's progress stands still.
