# A record's time past 2262 became another date

**Found by** an independent, model-run tester.

**How it showed.** A producer gave nanoseconds, and `_kafka_time` was a day in 2019.

**Cause.** The client library multiplies milliseconds into 64 bits of nanoseconds.

**Fix.** A batch whose header has such a time is read once more, for its records' own numbers. A time past the year 9999 is NULL.

**Test.** `TestARecordHasItsOwnTimeHoweverFarThatIs`.
