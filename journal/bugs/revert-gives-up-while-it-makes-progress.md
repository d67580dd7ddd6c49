# A revert gave up after being overtaken 20 times

**Found by** the project's own earlier runs.

**How it showed.** A writer changed one of a revert's segments after another, each while the revert waited for servers. After 20 the revert got 409 `changed`. An import had the same limit.

**Cause.** The limit was there to end a loop that gets nowhere, but it counted every round. A segment that a writer has changed is left out of the next round, so such rounds end by themselves.

**Fix.** A round counts only if it left no more to other writers than the one before (`bulk.overtakings`).

**Tests.** `TestAJobGoesOnForAsLongAsEachOvertakingLeavesItLessToDo`. `TestAJobThatIsOvertakenToNoEffectGivesUp` holds the limit that remains.

**Cost.** Beside such a writer, a job runs until it wins a round or its caller leaves.

**Still open.** A large import whose lines name no servers follows each move of their segments, and is left no less to do. It stops after 20 such rounds, with no data changed, and can be run again.
