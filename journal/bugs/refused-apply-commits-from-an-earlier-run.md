# A refused `apply` committed from an earlier run

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A run timed out on a paused member. A second run with the same id was refused. The member resumed, and the first run committed.

**Cause, fix and cost** are in [the account of open outcomes](open-outcomes.md). **Test:** `TestARefusedChangeIsNotCommittedByAnEarlierRun`.
