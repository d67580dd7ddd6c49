# `x_kafka_skip_lost` dropped rows that `ingest` had read

**Found by** an independent, model-run tester.

**How it showed.** A topic was deleted, the setting was given, and the topic was made again. The table had 7 rows of 307, with no warning.

**Cause.** A sealer reported its rows only once it had noticed the loss and saved them. The change that went on did not wait for that, and ended the sealer.

**Fix.** Records are kept on [the tape](../kafka-tape.md), and the change that goes on seals them itself. It asks no sealer.

**Test.** `TestWhatWasReadOfATopicThatIsMadeAgainIsKeptThoughNoSealerHasNoticed`.
