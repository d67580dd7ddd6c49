# Rows that were read past a new field were thrown away

**Found by** an independent, model-run tester.

**How it showed.** A new field came while servers were paused, and retention then passed it. `ingest` had saved all 1,100 records, and the table ended with 600.

**Cause.** Only the sealer of a proposed segment had them. It was ended when servers failed to load that segment.

**Fix.** Sealers read through [the tape](../kafka-tape.md), which outlasts them. The next change seals its records under the new columns.

**Test.** `TestRecordsThatWereReadPastNewFieldsAreSealedWithThem`.
