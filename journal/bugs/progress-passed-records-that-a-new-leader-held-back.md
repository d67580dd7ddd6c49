# Progress passed records that a new leader held back

**Found by** an independent, model-run tester.

**How it showed.** After a clean election, answers had 10 of 110 acknowledged rows, with a `progress` up to 2.9 s past the rest.

**Cause.** A new leader's high watermark lags until its followers have fetched. Its fetches succeed meanwhile. Only a request for the latest offset is refused (`fetchOffsetForTimestamp` in Kafka's `Partition.scala`).

**Fix.** A client fetches from a leader only once that has given its latest offset.

**Test.** `TestNoEndIsTakenFromANewLeaderThatHoldsRecordsBack`.

**Cost.** One more request for each partition and election.
