# An import starved beside a compactor

**Found by** an independent, model-run tester of [claims](../claims.md), before any release had them.

**How it showed.** An import corrected days 1 and 30 while guarded compactions worked on day 15. Every run ended as out of date.

**Cause.** An import may take rows because another of its lines has them too, so it gives way to a rebuild that drops that segment. It gave way to the drop of any segment between its first time and its last.

**Fix.** Only the file's own segments count, and [those of the very times that it takes from](import-and-rebuild-take-the-same-rows.md).

**Test.** `TestAnImportPassesARebuildOfSegmentsThatItsFileLacks`.
