# During an upgrade, an election made a slow router of the earlier release refuse queries

**Found by** an independent, model-run test of [the lease](no-hold-after-one-way-cut.md), which caused it.

**How it showed.** With upgraded members and a router of a98e576 on a link of 30 kB/s, the leader was killed and a large change followed. The router refused queries until it had the change, 17 s later.

**Cause.** That router answers through an election if a majority hears it, and learns the number of members from their answers. The field had been dropped, since a router with a lease has no use for it.

**Fix.** Members send the number to followers that have no lease. Writers still wait for any router that a majority hears, which is what such a router relies on.
With an external etcd they need no majority of the members, so the number is left out.

**Test.** `TestAFollowerWithNoLeaseCanTellInAnElectionThatAMajorityHearsIt` in `hub`.

**Cost.** None. The reverse mix remains: members of a98e576 give no survey while one is down, so an upgraded slow router holds queries behind its backlog. Upgrading the members first avoids it.
`TestAnUpgradedSlowFollowerAnswersBehindItsBacklogWhileAnOldMemberIsDown` in `test/feed` shows it, and is marked intermittent since it rests on real time.
