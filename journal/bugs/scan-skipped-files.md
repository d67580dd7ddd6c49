# The scan skipped files that had rows for it

**Found by** a model's reading of the code, and by generated statements on new seeds. No release had it.

**How it showed.** `WHERE ts > '2024-01-01'` left out a file whose times were all `infinity`. A `DATE` column with bounds, compared by `IN` with timestamps of which one was not a midnight, lost files from before 1970, or the statement was refused.

**Cause.** Ranges of ordinals stood for an open side by their highest value, and for no value by reversed ends. Both were then converted to milliseconds as if they were times.

**Fix.** An open side stays open, and no range is ever empty.

**Test.** `TestARangeWithAnOpenSideReachesAPieceOfInfiniteTimes`, `TestAValueThatNoRowCanEqualDoesNotNarrowTheBoundsOfItsList`.

**Cost.** None.
