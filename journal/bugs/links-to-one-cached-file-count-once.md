# Links to one cached file counted once

**Found by** an independent, model-run tester of the fix for links such as `latest`. No release had it.

**How it showed.** DVC and git-annex keep each file as a link to a cache, where equal files are one. A table of two such files had 5 rows, and DuckDB found 10. In two partitions, even empty ones had the table refused.

**Cause.** A link was a second name if it ended at the same file as another.

**Fix.** A link to a file is a second name only if it leads through one of the table's own names. Links to folders are judged as before.

**Test.** `TestLinksToOneFileOutsideATableAreFilesOfTheirOwn`.

**Cost.** A `latest.parquet` that points straight at the cache counts, as it does in DuckDB.
