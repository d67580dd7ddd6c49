# The SQLite example confirmed a sound file that it could not query

Found by an independent, model-run test of the clients and examples.

**How it showed.** A segment was refreshed with a file in UTF-16, or with a column in an application's own collation. The change got 200, the good copies
were unloaded, and every query of the table was refused. A file whose `time` held text was confirmed too, and ranges then took the wrong rows: as text, 9 is above 10.

**Cause.** The [check of a load](sqlite-example-confirms-a-damaged-file.md) opened the file by itself. A query attaches it to a database in UTF-8, and compares values in each column's collation.

**Fix.** A load takes a query's own steps on the copy, and reads every value, since a view or a generated column can fail at any row. It refuses a `time`
that is text or a blob. Converting it would be a guess at its format.

**Test.** `TestTheSQLiteExampleRefusesASoundFileThatItsQueriesWouldFailOnOrMisread`, in `test/engine`.

**Cost.** A load scans its table twice more. A file that an earlier engine confirmed is checked only when it is loaded again.
