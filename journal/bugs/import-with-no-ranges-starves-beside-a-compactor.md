# In a table with no ranges, imports starve beside a guarded compactor

**Found by** an independent, model-run tester. 31564537 accepts them.

**How it shows.** Beside a compactor that gave `unchanged_since`, 8 of 9 imports that replaced a segment were refused, with nothing lost. Give segments ranges or partitions, or pause the compactor from the file's base until the import ends.

**Cause.** With no ranges or partitions, any two segments [may share rows](../rows-in-common.md).

**Not fixed.** The store gets the same requests as when [an import and a rebuild each remove rows that they share](import-misses-a-rebuild-before-its-start.md), which loses them. We built a rule that spares rebuilds with no range. This test's import then passed, and so did the one that loses rows in `TestAnImportAndARebuildBothCommitOnlyIfWhatTheyTakeCanShareNoRow/no_ranges`.
The two tests' requests differ only in their segments' names, so no rule passes both. These options were reasoned, and not built.

- *Spare a rebuild that keeps its count of rows.* It may have removed ten shared rows and taken in ten late ones.
- *Refuse the compactor instead.* It has committed before the store hears of the file.
- *Let a compactor say that it keeps every row.* That is the fact that is lacking. It needs a new field, which members of 31564537 refuse, and it helps no compactor until that is changed.

**Test.** `TestAnImportInATableWithNoRangesOutlastsACompactionOfOtherRows`, which is expected to fail.
