# An old export doubled a split that had kept its name

**Found by** an independent, model-run tester. 31564537 has it too.

**How it showed.** A segment was split by size, and one part kept its name and range. An earlier export was imported with the present base. The other part's rows counted twice.

**Cause.** A name that still spanned its time was taken to have given nothing away.

**Fix.** It must also state at least the `rows` of the line. A line that states none needs `force` beside data of its time that the file lacks.

**Test.** `TestAnOldExportDoublesNoSplitThatKeptItsName`.

**Cost.** So does the rollback of a refresh that shrank a segment. A name that gave rows away and gained as many was [mended later](old-export-doubles-a-split-of-the-same-size.md).
