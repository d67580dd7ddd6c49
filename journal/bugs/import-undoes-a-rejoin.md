# An import undid a boundary that a new join had taken back

**Found by** an independent, model-run tester.

**How it showed.** A `drop_table` and a join in one change took a boundary back. An old import moved it forward again: 120 rows for 150.

**Cause.** The record of losses returned at a drop before it compared boundaries.

**Fix.** It compares them there too.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** None.
