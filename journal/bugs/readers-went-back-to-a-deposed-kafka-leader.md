# Readers went back to a deposed Kafka leader

**Found by** an independent, model-run tester.

**How it showed.** While an old leader still answered, answers lacked 10 rows from before their `progress` in 10 rounds of 30, and most said that Kafka had lost records.

**Cause.** The client believed whichever broker's metadata came last.

**Fix.** It keeps each partition's highest leader epoch, and sends that with each fetch. It also [asks every broker](progress-passed-a-partition-that-one-broker-lacked.md), so progress waits until the new leader has been heard.

**Test.** `TestNoReaderGoesBackToADeposedLeader`.
