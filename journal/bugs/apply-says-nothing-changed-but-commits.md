# `apply` said that nothing was changed, though its change committed

**Found by** an independent, model-run test of the clients.

**How it showed.** One attempt got `unconfirmed`, the next committed behind a paused follower, and the timeout reported the first.

**Cause, fix and cost** are in [the account of open outcomes](open-outcomes.md). **Test:** `TestApplyReportsARefusalOnlyIfNoAttemptCanCommit`.
