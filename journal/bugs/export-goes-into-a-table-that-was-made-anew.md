# An export went into a table that prunes by another column

**Found by** an independent, model-run tester.

**How it showed.** A table was dropped, and made anew for other keys with the same function and count. Its old export was imported, and 32 of 40 queries by key skipped their row.

**Cause.** Two tables' checks were taken for one, unless both named a column.

**Fix.** An export of another store, or from before its table's last drop, needs `force` if both prune by keys and do not name their columns. So does a revert across the drop.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** It needs `force` when the column is the same, too. To leave the table unchecked instead would last only until its next samples.
