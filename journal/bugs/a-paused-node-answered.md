# A node that a test had paused answered a query

**Found by** a run of the whole suite on a busy machine: in `TestAStrictPartitionIsNotHedgedOnAServerThatHasPartOfIt`, the paused server gave a complete, right answer.

**Cause.** The harness, not the product. `Pause` sent SIGSTOP and returned. Linux wakes one thread to act on the signal, and the others run until that one gets a core.
Every test that pauses a node and then expects silence had this race.

**Fix.** `Pause` waits until the kernel reports the child as stopped. No test changed.

**Test.** `TestANodeHasStoppedWhenPauseReturns` fails without the wait.

**Cost.** None to the product.
