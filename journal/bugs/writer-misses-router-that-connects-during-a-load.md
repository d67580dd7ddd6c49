# Writers did not wait for a router that connected while their change was held up

**Found by** an independent, model-run test of the feed.

**How it showed.** A router on a slow link came back while a large change waited for a server's load. The change was acknowledged as the load ended, and reached the router 5.4 s later. Its lease held its queries meanwhile.

**Cause.** [A change's own look](writers-miss-a-router-that-has-just-connected.md) at the members' routers began as it arrived, and was seconds old by the commit. So the decision rested on the regular look, up to 50 ms old.
The same went for a change that waited for a quorum, or for another router.

**Fix.** A change asks for its look once a quorum has it. While writers wait for any router, the leader looks at every member every 2 ms, and not only at that router's.

**Tests.** `TestAWriterWaitsForARouterThatConnectedWhileItsChangeWasHeldUp` and `TestAWriterWaitsForARouterThatConnectedWhileItWaitedForAnother` in `intake`.

**Cost.** The look follows the commit, so each acknowledgement takes one or two round trips between members longer, and up to 2 ms more when changes overlap.
A router that connects during that last round trip is still left to its lease.
