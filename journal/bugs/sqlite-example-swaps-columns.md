# The SQLite example swapped columns

Found by an independent, model-run test of the examples.

**How it showed.** Two segments had `views` and `clicks` in different orders. Their sums were right while they were on two servers, and mixed once on one.

**Cause.** The engine gathers a query's rows into one table, shaped like the first segment's, and did so by position. That table also dropped collations and converted
values to the first segment's types, and rows with a null `time` were left out of a query with no range.

**Fix.** Columns are matched by name, and keep their affinity and collation. Segments that differ in any of those fail the query. No pragma gives a column's
collation, so the engine reads it from what a `UNION` keeps apart; running the file's own `CREATE TABLE` would bring its constraints too. Only the bounds that a query has are applied.

**Test.** `TestTheSQLiteExampleReadsEachColumnAsItsFileDoes`, in `test/engine`.

**Cost.** A small statement for each column of each segment in a query.
