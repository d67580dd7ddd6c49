# One slow or hung disk kept the store down

**Found by** an independent, model-run tester, on real processes with delayed syncs.

**How it showed.** In each case a dead member would have done less harm, and no disk was lost.

1. After an outage, the member with the longest log loaded etcd 3 s slower than the others. They compared logs 11 times in 90 s, never started, and advised `recover`.
2. One of five members had a hung disk, and two others restarted. None of the four sound ones became ready.
3. A leader whose disk hung was replaced, but went on reporting that it led. A member that restarted asked only that one to be let in.

**Cause.** A member's report comes from memory, and said `running` whether or not it could vote. etcd notes who leads in the loop that syncs its log, so that stood still too.
The others gave the best log a fixed 3 s, and then stopped the slow member just as it had loaded.

**Fix.** The report says when a member is *held*, and [the others count it as absent](../held-members.md).

**Test.** `consensus/held_test.go`: `TestAStoreStartsThoughTheLongestLogLoadsSlowly`, `TestFiveMembersWaitEverLongerForASlowLogThatTheyNeed`, `TestFourMembersCompareLogsWithoutOneWhoseDiskHangs`
and `TestAMemberReturnsBesideAFormerLeaderWhoseDiskHangs`. `TestFourMembersStartWithoutALongestLogThatNeverLoads` passed before, and holds that the new patience has an end.

**Cost.** One field in a report. A member of 0.7 never says that it is held, so during an upgrade its hung disk does what it did before.
