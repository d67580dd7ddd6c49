# A recovery started although a member with a longer log was waiting

**Found by** an independent, model-run test of the fixes to restores and members, as a lead from reading.

**How it showed.** Of five members, two followed a recovery one at a time, and stopped. A member with a longer log came back, and the recovered one said so.
The two returned and started the epoch all the same, so the longer log was set aside.

**Cause.** Only entering an epoch asked whether it was outlived. Founding it did not.

**Fix.** A member founds no epoch that a member in reach has outlived. That holds for a restore too.

The advice also named the first member with a longer log, so an operator could be sent from one to the next. It names the longest.

**Tests.** `TestMembersThatFollowedARecoveryDoNotStartItBesideALongerLog` and `TestAdviceToRecoverAnotherMemberNamesTheLongestLog`, in `test/member`.

**Cost.** Such a store waits for its operator, as it would have if the longer log had come back sooner.
