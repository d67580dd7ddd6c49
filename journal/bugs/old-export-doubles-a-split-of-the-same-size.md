# An old export doubles a split that kept its name and size

**Found by** the model that fixed [a like case](old-export-doubles-a-split.md). Another showed it on real processes.

**How it shows.** A day of 30 rows gains 20, and is written again as parts of 30 and 20. An old export, imported with the present base, puts the old part back beside the second with no `force`.

**Cause.** A segment with no fewer rows under the same name is taken for a refresh.

**Fix.** Such a line needs `force` beside any segment of its time that the file lacks, unless the log shows that one to be as it was at the export.
To ask only if both changed in one version would miss a writer that puts each part by a change of its own.

**Test.** `TestAnOldExportDoublesNoSplitThatKeptItsNameAndSize`. A case of the earlier test called a split into 31 and 20 rows a refresh, and now expects the refusal.

**Cost.** To roll back a refresh by an export needs `force` once a late file of its time has come, since that has the effects of a split. A revert of the refresh needs none.
