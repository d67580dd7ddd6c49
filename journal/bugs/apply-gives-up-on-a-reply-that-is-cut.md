# `apply` gave up on a reply that was cut off

**Found by** an independent, model-run test of the clients.

**How it showed.** A reply was cut after its headers. The command exited 1 for a committed change, and did not retry.

**Cause, fix and cost** are in [the account of open outcomes](open-outcomes.md). **Test:** `TestApplyGoesOnPastAReplyThatIsNotTheStores`.
