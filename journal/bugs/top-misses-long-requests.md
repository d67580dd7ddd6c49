# `top` showed a full server at 0%, and then at 236%

Found by an independent, model-run test of limits and bad input. Four workers were busy with requests of 12 s. The balancer read the same samples.

**Cause.** A request's whole time was counted in the second in which it ended. The server's `busy` also moved only when a request started or ended.

**Fix.** At each beat the server counts the time so far of each request that has run for half a second, and is at least as busy as those make it.

**Test.** `TestALongRequestCountsAsWorkWhileItRunsAndOnlyOnce` in `dataserver`.

**Cost.** A server walks its requests once more every 50 ms.

The first version of the fix had a data race, which the race detector showed in `TestRequestsInHandAreBoundedByTheirBytes`: the loop sampled a running call's ids while `Blocking` filtered them in place.
A query function now gets its own list, at one allocation for each request.
