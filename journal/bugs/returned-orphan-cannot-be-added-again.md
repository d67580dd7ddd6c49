# An orphan whose files returned could not be added again

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** An engine's files were away when its sidecar met a restored store. Once they returned the sidecar listed the orphan, but adding the segment ordered a load from its source, which was gone. Each add got 503 until the sidecar was restarted.

**Cause, fix and cost.** The orphan was never offered to the store. `Holder.Found` offers it. See [the account of the same cause](reloaded-replica-becomes-an-orphan-when-it-is-dropped.md).

**Test.** `TestAnOrphanThatReturnsIsUsedWhenItsSegmentIsAddedAgain`.
