# A revert brought old data back beside a reload that it kept

**Found by** an independent, model-run tester.

**How it showed.** A range dropped a segment, added its reload and dropped that too. The reload was put back, and the range reverted: 60 rows for 30.

**Cause.** The check of halved swaps went by the range's net effect, in which the reload was never given.

**Fix.** A kept name that exists counts as given if the range changed its data.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** None.
