# The DuckDB example confirmed a file that it could not query

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A segment was refreshed with a Parquet file that had been cut short before its checksum was taken. The change got 200,
both good copies were unloaded, and queries were then blamed with 422.

**Cause.** A load checked only the SHA-256, which shows that a file is as it was published, and not that it is sound.

**Fix.** A load ends only once DuckDB has decoded every value of the server's copy, and compared its `time` with a number. Reading only the
footer would pass a file with damaged pages.

**Tests.** `TestOnlyAFileThatCanBeQueriedIsHeld`.

**Cost.** One scan of each file as it is loaded.
