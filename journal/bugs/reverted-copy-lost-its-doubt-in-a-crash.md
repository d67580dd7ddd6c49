# A copy that a forgotten revert had brought back was deleted after a crash

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** A drop was reverted within the grace period. Every node was killed, and the members returned with disks from before the revert. The server unloaded the only copy after a grace period, where [a day](../copies-in-doubt.md) is promised.

**Cause.** `holder.json` still named the copy as one whose fate is known. Had it not, the ledger's entry from the drop would have ended the doubt, since the file did not say that the copy had been ordered again.

**Fix.** An order for a copy that is released, or was unloaded since the last write, is confirmed only once the file says so. To name only listed copies there would not do: the file may be from before the drop.

**Tests.** `TestACopyThatWasOrderedAgainIsInDoubtAfterACrash`, in three forms.

**Cost.** A revert or a move back waits for one write of `holder.json` on each server, and fails while that cannot be written. A server that only unloads now writes it about once a minute.
