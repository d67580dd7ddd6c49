# A history of one empty file passed for every day

**Found by** a model-run tester.

**How it showed.** Retention dropped live days that the history lacked, and a join hid them.

**Cause.** In a history with no ends, any sealed segment was evidence. Only a cover asked for rows.

**Fix.** Joins, covers and retention all ask for rows, in `ShowsItsTime`. A segment with rows and only a start counts for a cover of that start, which the earlier rule had refused.

**Test.** `TestASegmentWithNoRangeIsNoSignThatADayWasPushed`.

**Cost.** A history that states neither ends nor rows looks empty: a separate join past whole live segments needs `force`, and retention keeps the live half.
