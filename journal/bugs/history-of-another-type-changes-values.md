# A history of other types changed a row's values at a cover

**Found by** an independent, model-run test.

**How it showed.** An id that was the text `42` in the stream was a double in the day's file, and became `42.0`, so a tenant's filter lost the row. A time with no zone there moved by the query's offset.

**Cause.** A history's values were cast as those of one table's files are.

**Fix.** A hybrid table's description names such columns, even where only some of the history's files have the other type. A first fix missed that, as a second model-run tester showed. Their times are read in UTC, as a stream's are, and to read a whole double as text is an error.

**Test.** `TestARowKeepsItsValuesWhenItPassesToAHistoryOfOtherTypes`, `TestARowKeepsItsValuesInAHistoryWhoseFilesDifferInType`.

**Cost.** A statement that reads such a double is refused, though 31564537 answered it. No answer is right for all files: the texts `42` and `42.0` are stored as the same double, and nothing records which the row had.
