# A member that had missed an upgrade led, and stopped every change

**Found by** an independent, model-run test of upgrades. One member of five returned on abcc96d after the log had taken a newer format. It could
not load the log, but was handed the lead at the next restart of the leader, and kept it.

It has the cause, fix, test and cost of [the damaged member that led](damaged-member-leads-and-stops-the-store.md). abcc96d streams version 0
while it cannot serve, and its raft obeys a follower's request for the lead, so the fix needs nothing from the old build.

`TestAMemberThatMissedAnUpgradeDoesNotKeepTheLead`, in `test/upgrade`, shows it with that build.
