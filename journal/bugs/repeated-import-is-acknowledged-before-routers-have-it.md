# A repeated import was done before routers had it

**Found by** an independent, model-run test of routers.

**How it showed.** An import had committed, and was waiting for a router on a slow link. It was interrupted and run again. The second run said "Done" at once, and for 9.7 s
more that router gave complete answers without the data. A repeated revert did the same.

**Cause.** Only a change waits for routers. A job that found nothing to do sent none, and reported the head.

**Fix.** Such a job sends an empty change, and is done when that is acknowledged. It [reports that version](job-that-changes-nothing-reports-a-writers-version.md). A dry run sends nothing.

**Test.** `TestAJobWithNothingLeftToDoIsAcknowledgedAsAChangeIs`. `TestImportCommitsOnlyTheDifference` expects the empty version.

**Not chosen.** A call that asks the leader to wait for a version. It would repeat all that a change does to survive an election, and a leader of the earlier release lacks it.

**Cost.** An import or a revert that changes nothing makes one empty version, and waits for slow routers as any change does.
