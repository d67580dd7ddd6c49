# A swap could not bring a Delta file whose name was taken

**Found by** an independent, model-run tester.

**How it showed.** Of two days' Delta tables that each had `part-0.parquet`, the second could not be swapped in.

**Cause.** A swap puts `@VERSION` after a name that is taken, and servers looked that name up in the log.

**Fix.** They also look without that ending. The hash shows whether it is the file.

**Test.** `TestAServerFindsAFileWhoseSegmentASwapRenamed`.

**Cost.** None.
