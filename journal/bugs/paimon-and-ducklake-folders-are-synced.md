# Folders of Paimon and DuckLake are synced as plain ones

**Found by** an independent, model-run tester.

**How it shows.** `sync` is given a folder of Paimon or DuckLake. Files that the table no longer has are counted too. Copy the current rows elsewhere.

**Cause.** `sync` knows only the markers of Delta, Hudi, Iceberg and Spark.

**Not fixed.** It could refuse `snapshot/` beside `manifest/`, and files named `ducklake-*.parquet`. That was not tried. The test's folders imitate the names, and were written by neither program.

**Test.** `TestTheFoldersOfPaimonAndDuckLakeAreNotTables`, which is expected to fail.
