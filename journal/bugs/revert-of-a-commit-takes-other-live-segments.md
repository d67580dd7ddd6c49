# A revert of a commit took other live segments with it

**Found by** a model-run tester.

**How it showed.** A revert's range had a stream's commit, and the add of another live segment past the boundary. That segment went with no `force`, which its revert alone needs: a complete 200 rows for 300.

**Cause.** A growing segment that comes back has no range, so it succeeded every segment of its partition that went.

**Fix.** The revert reads from its own versions which segments took another's place, and asks for `force` to drop any other. The order of ids would not say, since any later add has a higher one too.

**Test.** `TestARevertOfACommitTakesNoOtherLiveSegmentWithIt`.

**Cost.** An add in the very change of a commit counts as part of it.
