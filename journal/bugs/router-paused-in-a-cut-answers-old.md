# A router that was paused during a cut answered from before an acknowledged change

**Found by** an independent, model-run test of the clients, from an earlier test's lead. a98e576 has it too.

**How it showed.** A router was cut off, and then paused. The cut healed, a change was acknowledged, and 3 s later the router resumed. It answered the queries that had waited for it as `complete` and not `stale`, without the change.

**Cause.** A router that is cut off answers with no lease. That verdict had no end, so it outlasted a pause in which it had become untrue.

**Fix.** The verdict lasts under 2 s, and a running follower publishes it again twice a second. After a pause of 1.5 s the follower holds queries until it has reached the store, or has failed to for 1.5 s.

**Tried first.** Holding only if the pause began out of contact. A pause that came 1.4 s into the silence then left 0.1 s for the new try.

**Test.** `waking.txt` among the follower's scenarios. The tester's script passes.

**Cost.** During an outage of the store, a router holds queries for 1.5 s after such a pause, and for as long as its feed is blocked. A healthy router does no more than before.
