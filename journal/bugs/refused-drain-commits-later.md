# A refused or undone drain committed later

**Found by** an independent, model-run test of earlier leads.

**How it showed.** An attempt sat on a stalled link while the next was refused, or succeeded and was undone. It then arrived, and the server became `draining`.

**Cause, fix and cost** are in [the account of open outcomes](open-outcomes.md). **Test:** `TestALateAttemptAtADrainChangesNothing`.
