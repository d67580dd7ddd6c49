# A deleted empty file waited for a stream

**Found by** a model-run tester.

**How it showed.** While a stream was stalled, no server that had held a deleted empty history file could be drained. It was a regression.

**Cause.** The file's open range passed for a push of all time that was taken back.

**Fix.** Unless its version takes the boundary back, a segment with neither an end nor rows waits for no live segment.

**Test.** `TestACopyOfAnEmptyFileDoesNotWaitForTheLiveHalf`.

**Cost.** A writer who states neither must drop a push in the change that takes the boundary back, for its copy to be kept.
