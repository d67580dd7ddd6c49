# A revert of a commit takes other live segments with it

**Found by** a model-run tester.

**How it shows.** A revert's range has a stream's commit, and the add of another live segment past the boundary. That segment goes with no `force`, which its revert alone needs.

**Cause.** A growing segment that comes back has no range, so it succeeds every segment of its partition that goes.

**Fix.** None yet, and none was tried in code. The store does not record which segments were committed from which. The order of ids does not say, since any later add has a higher one too.

**Test.** `TestARevertOfACommitTakesNoOtherLiveSegmentWithIt` holds it as a known bug.

**Cost.** Revert commits apart from other versions.
