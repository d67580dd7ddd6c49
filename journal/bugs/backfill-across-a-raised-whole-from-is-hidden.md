# A backfill across a raised `whole_from` was hidden

**Found by** reading the rule that raises a stated `whole_from` to the live half's new start.

**How it showed.** A writer stated hour 30 and dropped the older rows, and the store raised that to 36. A backfill of 30 to 36 was refused, but one of 30 to 40 passed, and its first hours were read from the history.

**Cause.** A segment that goes on past the boundary was taken for the stream's next, with a late row.

**Fix.** It is not, if its partition already has later rows and the change drops nothing. It waits for `whole_from`. A first rule, without the last condition, refused compactions in the row model.

**Test.** `TestABackfillBelowARaisedWholeFromWaitsForItsWriter`.
