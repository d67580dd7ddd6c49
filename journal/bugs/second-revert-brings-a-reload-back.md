# A second, overlapping revert brought a reload back beside its original

**Found by** an independent, model-run tester.

**How it showed.** A range dropped a segment, added its reload and dropped that. After its revert, a revert of the last drop gave 60 rows for 30.

**Cause.** A revert spoke for the names that single versions had tied, and not for a reload that took two.

**Fix.** One that brings data back also speaks for every name that its range added.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** The second revert keeps such a name even if it had other rows. Add it again by a change.
