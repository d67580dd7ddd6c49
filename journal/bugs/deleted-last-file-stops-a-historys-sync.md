# A deleted last file stopped a history's sync

**Found by** a model-run tester. It came with [an earlier fix](true-whole-before-lets-a-prune-hide-a-day.md).

**How it showed.** Once the last covered file was deleted, each pass got `needs_force`. Its rows were still served, and new files were not.

**Cause.** The store could not tell a deletion from a push that is taken back without its cover, and only `force` could say which was meant.

**Fix.** With a cover, `shrink` says that the period is meant to go. A pass that is refused sends it. Retention counts as the same word. To have the pass take the boundary back would bring the deleted rows back from the stream, and fail the next cover's `from`.

**Test.** `TestAHistoryFollowsItsFolderWhenTheLastCoveredFileIsDeleted` and `TestTheLastCoveredDayGoesWhenItsRowsAreMeantTo`.

**Cost.** The last covered file is like any other: once it is deleted, the hybrid table lacks its rows, though the stream may have them.

A tester showed that cost with a job that deletes the last file and writes it again 45 s later. It stays: 31564537 does the same, a pass cannot tell a long pause from a deletion, and to keep the old file brings back the stopped sync.
