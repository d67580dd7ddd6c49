# An old export brought a compaction's inputs back beside its output

**Found by** an independent, model-run tester.

**How it showed.** The manual's remedy for a mistaken drop gave 61 rows for 31.

**Cause.** With the present version as its base, and no prune, the import only adds.

**Fix.** Such a line needs `force` if it resembles a listed segment that the file lacks.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** An export that is filtered to the lost names needs `force` if the table's segments overlap. Segments with no range show nothing.
