# A wide topic was never sealed

**Found by** an independent, model-run tester.

**How it showed.** With two cores, `ingest` ran out of memory on 130,000 small records with 490 optional fields, again and again.

**Cause.** DuckDB holds a row group of 122,880 rows whole, at 16 bytes for each text, NULL or not.

**Fix.** A group has at most 8 million values, also where a server merges its pieces. Tables of up to 68 columns are written as before.

**Test.** `TestAWideTablesFileHasRowGroupsThatFitInMemory`, `TestAWideStreamsMergedPieceHasRowGroupsThatFitInMemory`.
