# A revert left a segment only its switched-off replica

**Found by** an independent, model-run tester.

**How it showed.** A move was reverted after its source was retired. The one online copy was unloaded.

**Cause.** With the retired server left out, the line read as a writer's wish to switch every replica off.

**Fix.** Such a segment is kept.

**Test.** `TestARevertLeavesNoSegmentOnlyItsSwitchedOffReplica`.

**Cost.** None.
