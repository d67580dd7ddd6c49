# A request that was only queued was cut, and its pieces refused

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. A burst of one second's work
made up to 250 requests in place of 90, and two thirds of its queries got 429.

**Cause.** The router took the time since sending, less the server's first guess at the wait, for running time. It compared that with a probe on
another server, or one that went ahead of the request. The cut lost the request its place.

**Fix.** A request that was said to be queued is cut only after a probe that was sent later to the same server.

**Test.** `TestAQueuedRequestIsNotCutOnTheWordOfAnotherServer` in `scatter`.

**Cost.** A query has one probe. If that went elsewhere, a queued request that is truly slow runs whole, and only later queries of its kind are cut.
