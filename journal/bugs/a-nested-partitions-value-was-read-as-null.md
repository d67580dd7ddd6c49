# A nested partition's value was read as NULL

**Found by** an independent, model-run tester.

**How it showed.** An Iceberg table was partitioned by `address.country`, which its file lacked. Answers had NULL where pyiceberg read `fr`.

**Cause.** Only top-level columns were looked for among a partition's values.

**Fix.** Any field that a file lacks takes its partition's value, by its id. That holds if the file lacks the whole struct too.

**Test.** `TestAPartitionsValueStandsInForAFieldOfAStruct`.

**Cost.** None.
