# A replaced copy was unloaded when its volume returned

**Found by** [the simulated store](../simulated-store.md), in one seed of 60, just after the ledger of copies was written.

**How it showed.** A was compacted into B. A's server restarted without its volume, and then B's server did. A's volume came back, and A was unloaded while no running server had its rows. Its server could also be retired.

**Cause.** A's entry had ended, since its server lacked it and B was confirmed. A copy with no entry, whose name is not listed, passed for one that was simply dropped.

**Fix.** An entry that ends without an unload leaves a [record of mislaid copies](../simulated-store.md#mislaid-copies) for its server and table.

**Test.** `TestAReplacedCopyThatReturnsWithItsVolumeStaysWhileItsSuccessorIsLost`, which failed before.

**Cost.** A drain or a retirement of such a server reads those tables once more, and so do its unloads of unrecorded copies. We did not measure that.
