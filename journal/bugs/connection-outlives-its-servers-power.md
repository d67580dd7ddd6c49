# A connection that outlived its server's power cost a query its answer

**Found by** an independent, model-run test with a network namespace for each node, at 3490f6c4. a98e576 has it too. Earlier tests killed processes, whose kernel then closes their connections.

**How it showed.** Two servers lost power and returned. Both were up and ready, yet the next query on each of a router's event loops got 503, with "connection reset by peer" for both.
So did one after a single server had lost power and returned, and the other had then died. A table with one replica did better than one with two.

**Cause.** A host that loses power closes nothing, so the router kept its idle connections, and learnt of their end from the next request. That counted as the replica's one try. Only an only replica had a second.

**Fix.** When a request fails and no replica is left, each server that had seemed sound until its connection broke gets a second try, and none a third (`secondTry` in `scatter/fail.go`).

**Considered.** Sending the request again inside the transport, as `net/http` does, would keep every request's bytes until its reply. Closing a server's connections when it is marked down
misses a router that skips that version.

**Test.** The last scenarios of `scatter/testdata/failures.txt`. The one before them asserted that a server which had lost its connection was not asked again. It now fails that try too, and ends as it did.

**Tried first.** A second try for servers that had failed already too. `TestLosingEveryServerDoesNotOverloadTheRouter` then failed once on a busy machine.
Its 300 queries took the router 24 s of CPU under the race detector, against 6 s before that fix and 6 s now (three runs each).

**Cost.** The first queries to find all their replicas dead make up to twice as many requests before they are refused. Nothing changes for one that meets no failure.

**Limit.** If the other replica is full, silent or lacks the segment, the server with the old connection is not asked again in that query. Nor is it if another query has just found it broken, and it has not replied since.

The scenario for that first depended on which of two resting servers was picked, and failed a run of the whole suite. It now names them afresh.

**Undone.** The narrower fix failed `TestEverySeededTroubleIsOverWithinTwoSecondsOfItsEnd` on seeds 547 and 1361, whose p99 stayed over twice the usual. The wider one costs four times the CPU in an outage. Only an only replica then got a second try.

**Fixed anew.** The transport now [says whether the connection was an old one](../sick-servers.md), and only that earns a second try. `TestNoQueryIsRefusedOnConnectionsThatOutlivedTheirServersPower` had six of six such queries refused without it.
