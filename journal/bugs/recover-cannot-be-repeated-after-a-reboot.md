# A recovery could not be repeated, and the advised way out lost a change

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The member with the longest log was recovered. Another came back from a reboot, so the order of events could not be told, and both waited.
`recover` on the first said "recovered already". On the second it passed, though that had the shorter log.

**Cause.** Three things. A recovery was judged by clocks, as a restore is. A seeded folder was refused though its log lay beside it. And the search
for a longer log skipped a member whose recovery had been outlived, whatever it held.

**Fix.** A recovery is meant to undo nothing, so it needs no clock: [logs decide](recover-under-tls-takes-403-for-absent-member.md), and a reboot does not hold it up.
Until a new epoch begins, a folder remembers the log that it set aside for it. That log counts in every comparison, and `recover` reads it again.

Reading the log again is not enough, since the first run may have rolled forward from a router that has since gone. The seed records the position that it was
taken from, and a later run keeps it if it has changes that the log lacks.

**Tests.** `TestRecoveryOutlastsRebootsAndCanBeRepeated` and `TestRepeatedRecoveryKeepsWhatTheFirstTookFromARouter`, in `test/member`.
`TestRecoveryRunAgainSaysWhereTheLastDisksDataIs` asserted the refusal, and asserts that the log is read.

**Cost.** Entering an epoch reads the raft log once more.
