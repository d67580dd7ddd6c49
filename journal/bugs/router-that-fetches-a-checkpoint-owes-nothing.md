# A router that was fetching a checkpoint owed nothing

**Found by** an independent, model-run test of routers.

**How it showed.** A router held queries for 8 s while it fetched a checkpoint. Cut off, it answered as stale without a change that it knew to be due.

**Cause.** No debt was recorded while the working copy was not admitted, though queries still saw the last view.

**Fix.** That exception is gone. [The decision](../held-through-an-outage.md#a-third-tester) has the options.

**Test.** `TestAFollowerThatFetchesACheckpointIsHeldThroughAnOutageForWhatIsDue`.

**Cost.** An outage that begins while routers fetch checkpoints, as after a restore, holds those that had been fetching for over 1.2 s.
