# A halved batch used up a sound load's tries

**Found by** a model's reading of [the limit on tries](load-that-reads-and-fails-keeps-a-server-unready.md), which caused it.

**How it showed.** A server returned with eight loads in one batch, of which only one could succeed. It passed `/readyz` while that one was still advancing, so a rolling restart could have stopped the only other replica.

**Cause.** A batch that fails is halved. The tries of eight, four and two replicas each counted against all of them, so the sound load had none left once it ran alone.

**Fix.** Only a try that a replica has to itself counts. Halving leaves each bad one alone in the end, so the wait is still bounded.

**Test.** `TestAServerCatchesUpThroughASoundLoadThatSharedItsBatchWithBadOnes` failed before.

**Cost.** A server whose loads all read and then fail stays unready until each has been tried alone three times. With many such replicas, that is much longer than three tries of each batch.
