# A revert undid half of a change that spanned two tables

**Found by** an independent, model-run test of streams. A commit sealed rows into a hybrid table's history and replaced the live half's growing segment. After
a second commit, reverting the first lost 100 of 300 rows.

It shares its cause, fix and cost with [a revert that undid half of a swap](revert-of-import-is-partial.md). `TestASwapAcrossTablesIsRevertedWholeOrKeptWhole` shows it.

The script that showed this has a history with a hole of decades beside a growing segment, which [the rule for gaps](retention-drops-skipped-day.md) refuses. With `whole_from` set, it passes.
