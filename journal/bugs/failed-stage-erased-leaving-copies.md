# A stage that ended erased the record of leaving copies

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** Compactions replaced 1,200 segments, and an import of the old file was staged and failed. Once the stage was given up, their server unloaded about 780 old copies, though no server had their successors, or a lease kept them.
A retirement that discards the stage, another import that takes it over, and a failed large revert did the same.

**Cause.** A server counts a staged copy as listed, so its inventory of spare copies leaves it out. The revision allowed for that by the stages of its own snapshot, which was a second newer than the inventory.
Just after the stage ended, the copy was in neither, and its entry ended as unloaded.

**Fix.** An inventory keeps the snapshot at which it was asked for, and is judged by that alone. So it does not matter how a stage ends. To void inventories at each such version would have needed a list of the ways.

**Tests.** `TestAStageThatEndsLeavesItsLeavingCopiesOnRecord`.

**Cost.** The leader keeps a snapshot of a second or two ago while any server has entries.
