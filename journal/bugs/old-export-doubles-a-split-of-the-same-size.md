# An old export doubles a split that kept its name and size

**Found by** the model that fixed [a like case](old-export-doubles-a-split.md). Another showed it on real processes.

**How it shows.** A day of 30 rows gains 20, and is written again as parts of 30 and 20. An old export, imported with the present base, puts the old part back beside the second with no `force`.

**Cause.** A segment with no fewer rows under the same name is taken for a refresh.

**Open.** No fix was tried, for lack of time. To drop that exception would ask for `force` after each refresh that has a late file beside it.

**Test.** `TestAnOldExportDoublesNoSplitThatKeptItsNameAndSize`, which is expected to fail.
