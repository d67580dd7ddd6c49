# A recovery could not be repeated after an election that loaded nothing

**Found by** an independent, model-run test of the fixes to restores and members.

**How it showed.** The last disk was recovered. A second member started empty, and failed while the seed was being loaded. The store could not start, and the
advised `recover` said "etcd holds no log for this identity".

**Cause.** A repeated recovery read the log from before only while the new raft log was blank. That ends at the first election, before the placement is in it.

**Fix.** If the new raft log holds no placement, even among its uncommitted entries, the recovery starts from the seed. Logs are still compared in the new epoch, since another
member may have the placement and later changes. A member that only followed has no seed. It says to rename its empty log, which brings back the one from before.

**Not chosen.** Treating the new log as blank. A member with later changes would then be compared with a log of the wrong epoch.

**Tests.** `TestRecoveryCanBeRepeatedAfterAnElectionThatLoadedNothing` and `TestMemberThatFollowedARecoveryWhichLoadedNothingSaysHowToRecoverIt`, in `test/member`.
They hide the seed during the election, so they need no lucky kill.

**Cost.** None.
