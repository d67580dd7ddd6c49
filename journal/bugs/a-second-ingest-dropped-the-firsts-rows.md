# A second `ingest` dropped the rows that the first had saved

**Found by** an independent, model-run tester.

**How it showed.** With an `ingest` that had started after a loss, `x_kafka_skip_lost` dropped 100 more rows in 3 tables of 6.

**Cause.** Only the first process knew of its rows, and either could make the change.

**Fix.** The growing segment's `uri` names the offsets that were skipped. Any `ingest` that has some of them on [the tape](../kafka-tape.md) adds those, and narrows that gap in the same change.

**Test.** `TestAnIngesterFillsTheGapThatAnotherHasSkipped`.

**Cost.** It needs format 8. The rows are missing for a moment, between the two changes.
