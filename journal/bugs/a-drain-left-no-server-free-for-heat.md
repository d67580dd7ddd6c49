# A drain left no server free for heat

Found by reading, while simulating a drain under moving heat.

**How it showed.** In a test, data that turned hot during a drain still had its two replicas four seconds later.

**Cause.** A drain gave each server up to 1,000 loads at once. A copy for heat goes only to a server that can start it soon, so there was none until the drain was nearly over.

**Fix.** A watching balancer gives a server a drain's loads only as fast as it finishes them, and leaves as much room again for heat.
At first that made the test's drain four times as slow: all the segments waited for one server, and woke at its pace. Now 200 are tried again in each round.
With a tenth of 60 simulated servers draining, 900 moves a second were ordered, on loaders that can do 1,350, and twice as many copies were made for heat.

**Test.** `TestHeatIsAnsweredWhileADrainKeepsEveryServerLoading` in `internal/balance`.

**Left open.** Repairs still come first, and fill the queues: after a server is given up, heat waits for them.
