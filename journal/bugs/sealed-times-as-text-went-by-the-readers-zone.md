# Sealed times that became text went by the reader's zone

**Found by** an independent, model-run tester.

**How it showed.** After `--types` made a column of times a `VARCHAR`, `LIKE '2024-03-08%'` counted 6 rows in UTC and 3 in Tokyo.

**Cause.** Servers used DuckDB's cast.

**Fix.** A topic's sealed time is written in RFC 3339 and UTC. The record's own offset from UTC is not kept. For a stream of files, `columns` refuses that change.

**Test.** `TestASealedValueReadsAsTextAsALaterRowWouldInEveryZone`.
