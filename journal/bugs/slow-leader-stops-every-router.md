# A leader on a slow link stopped every router, and they stayed ready

**Found by** model-run tests of slow links and disks.

**How it showed.** With all that the leader sent 1.2 s late, it kept the lead, and every router refused every query. A router whose own round trip was 2.6 s did the same. All passed `/readyz` meanwhile.

**Cause.** Only silence moved the lead. And a router measured its hold from the end of its newest lease. Each late proof brought a lease that had just ended, so the hold never seemed 2 s old.

**Fix.** [A slow leader is replaced](../slow-leader.md). A lease that has ended when it arrives no longer restarts the hold, and a router fails `/readyz` after 1.8 s of one.

**Tests.** `TestASlowLeaderIsReplacedForGoodWithNoQueryRefused` and `TestARouterWhoseProofsAllComeLateIsNotReady`.

**Cost.** Each member makes 20 more calls a second to each other, and up to five more syncs. A store that is slow as a whole takes every router out of the load balancer, where before they refused from within it.
