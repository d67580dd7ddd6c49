# An Iceberg table's files were served as a plain folder

**Found by** an independent, model-run tester.

**How it showed.** With `write.data.path`, or through a link to a table's `data` folder, deleted rows returned and others counted twice: 150 rows for 50.

**Cause.** `sync` looked for a log only in a table's folder and above `--data`.

**Fix.** It refuses a file that has a field id above 0 or Hudi's commit column, unless given `--plain`. It also looks for a log above wherever a link leads, since Delta's files have no sign.

**Which plain files have ids.** None did from pyarrow 4.0.1 and 25, pandas, Polars, fastparquet or DuckDB, with their defaults. Of 241 files in apache/parquet-testing, 137 variant cases from one program did, and four others:
one from parquet-protobuf, one from HVR, and two that name no writer. So those two writers are let through, as is parquet-thrift, of which no file was tried.
A wrong guess: an Arrow issue says that old releases add ids to a table that they have read. 4.0.1 did not, so there is no exception for them.

**Test.** `TestFilesThatATableFormatWroteAreRefusedWhereverItsLogIs`, `TestALinkIntoATableWithALogIsRefused`.

**Tables that were already wrong.** At first those kept their rows and were only marked stuck, or under a watcher of a plain folder not marked at all. To refuse every table with such a sign would let a run that forgets `--plain` take a good one away.
So a pass that succeeds records that in the mark. A sign in a table with no such record makes it refuse queries, and the upgrade lists each table that lacks one.
`TestATableThatTheLastReleaseMadeOfATableFormatsFilesIsRefusedUntilTheyAreDeclaredPlain` starts from the last release's program.

**Cost.** A copy of such a table's rows that keeps its ids needs `--plain`. Files that a format adopted as they were still show nothing.

**Delta's files away from their log.** Two more signs were added later: a deletion vector's file in the folder, and delta-rs as a file's writer, which its newer source sets. A table that once had a log is never taken for a plain folder, wherever it moves.
deltalake 1.5 names only parquet-rs or DataFusion, as plain files do, and an adopted file has the very bytes that it had as a plain one. No reader of such a folder can tell.
The same holds for a log that moves under `--newest-metadata`: the commit that moves it is written in the new place, and the old folder stays as it was. `TestADeltaTablesFilesAreRefusedWithoutItsLogIfTheyShowASign` shows the signs, and what is left.
