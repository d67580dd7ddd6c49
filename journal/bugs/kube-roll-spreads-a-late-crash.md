# kube-roll spreads a revision that crashes late

**Found by** a model that reviewed the code.

**How it shows.** The quorum is lost, and a new revision crashes only some time after its start. `kube-roll` can give it to every member.

**Cause.** A pod that has not crashed yet looks like one that waits for a quorum, however young it is.

**Not fixed.**

**Test.** `TestARevisionThatCrashesLateReachesOneMemberWhileTheQuorumIsLost`, which is expected to fail. It tests the rule, with no API server.
