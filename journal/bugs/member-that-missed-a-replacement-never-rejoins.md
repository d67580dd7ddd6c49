# A member that missed a replacement did not rejoin while the new member led

**Found by** an independent, model-run test of the operator's tools. a98e576 has it too. One member of five restarted while cut off. Another was replaced, and the new one
came to lead. The first then waited "for the other members to elect a leader", though it reached three that ran.

The fix showed a second form. A member that kept running through its cut could not see that the new one was waiting. So it did not stop to compare logs,
and the store stayed down with four of five up.

**Cause.** A member learned addresses only from the leader, and asked for the leader at its old address.

**Fix.** Each report says where its member believes the others to be. A waiting member asks there for one that is said to lead. A running member with no leader asks there
for any that is silent. Such an address may be out of date itself, so it is not saved, and [never brings a log into a comparison](replaced-machine-counts-in-a-comparison.md).
A leader proves itself by its barrier, and stopping to compare logs is always safe.

**Tests.** `TestAMemberThatMissedAReplacementRejoinsWhileTheNewOneLeads` and `TestARunningMemberThatMissedAReplacementJoinsTheComparisonThatNeedsIt` fail without the fix.

**Limit.** Members of a98e576 give no addresses, so one other member in reach must have been upgraded.

**Cost.** While members disagree about an address, a survey can take a second longer for each such address.
