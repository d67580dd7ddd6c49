# A throttled fetch ended `ingest`

**Found by** an independent, model-run tester.

**How it showed.** Under a fetch quota, `ingest` exited 6 times of 6 before it had made the table.

**Cause.** Kafka throttles a client with a reply that has no topics, which was taken for a broken one.

**Fix.** A fetch waits for as long as that reply says, and asks again.

**Test.** `TestAFetchWaitsOutAQuota`.
