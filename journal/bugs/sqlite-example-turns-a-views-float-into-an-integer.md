# The SQLite example turned a view's 7.0 into 7

**Found by** a model's check of an earlier fix.

**How it showed.** A view united an integer column with a real one. Half of its 7.0 was 3 in a query's copy, where the view gives 3.5. The suspected reverse is no fault: SQLite 3.40 itself reads an integer in a view's REAL column as a float.

**Cause.** A query's copy has the first column's type, and a load checked only for text beside numbers.

**Fix.** A load also refuses a whole float in a column of integer or numeric affinity.

**Test.** `TestTheSQLiteExampleRefusesASoundFileThatItsQueriesWouldFailOnOrMisread`.

**Cost.** Such a view must cast its column.
