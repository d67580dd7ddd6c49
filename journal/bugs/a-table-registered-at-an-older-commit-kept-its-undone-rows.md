# A table that was registered at an older commit kept its undone rows

**Found by** an independent, model-run tester.

**How it showed.** Under `--newest-metadata`, a table was registered again at an older metadata file, and appended to. Answers kept three undone rows and lacked the new one, with no mark.

**Cause.** The last written metadata file was read, but only to compare its table's id.

**Fix.** The folder is refused if that file was committed later than the highest, and is not among its ancestors.

**Test.** `TestALaterCommitWithALowerNumberIsRefusedUnlessItIsAnAncestor`.

**Cost.** Until the first commit after the registering, nothing in the folder shows it.
