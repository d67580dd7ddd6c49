# A large revert of both halves missed a reload

**Found by** an independent, model-run review of [an earlier fix](large-revert-never-ends-beside-a-stream.md). It was shown only in a Go test.

**How it showed.** A writer reloaded dropped data just before a staged revert brought it back to both halves of a hybrid table. Both committed.

**Cause.** The two halves' claims shared one guard, which knew only the first half's segments.

**Fix.** Each has its own.

**Test.** `TestALargeRevertOfBothHalvesNoticesAReloadOfEither`.
