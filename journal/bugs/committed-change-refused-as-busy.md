# A committed change was refused as busy

**Found by** an independent, model-run test of the store.

**How it showed.** A leader committed a change and lost the lead before it replied. The member forwarded it again, to a leader with no room for its body, and passed on that 503 `busy`.

**Cause, fix and cost** are in [the account of open outcomes](open-outcomes.md). **Test:** `TestARefusalAfterALostLeadLeavesTheOutcomeOpen`.
