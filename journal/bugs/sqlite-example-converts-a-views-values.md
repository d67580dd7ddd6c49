# The SQLite example turned a view's '007' into 7

**Found by** an independent, model-run test of the examples.

**Cause.** A query copies its segments into one table, with their columns' types. A view that unites an integer column with a text one has the first's type, so the copy converted the other's values.

**Fix.** A load refuses a file with a value that the copy would turn from text to a number, or back.

**Test.** `TestTheSQLiteExampleRefusesASoundFileThatItsQueriesWouldFailOnOrMisread`.

**Later.** [Floats beside integers](sqlite-example-turns-a-views-float-into-an-integer.md) are checked too.

**Cost.** A load reads each typed column once more.
