# A watching balancer exited if it started in an outage

Found by a model-run test.

**How it showed.** `balance --watch` exited with 1 if the store was away for its first 15 s, as after a loss of power. One that was already running waited.

**Cause.** Every command with no time limit first gave the store 15 s to answer.

**Fix.** Under `--watch` the balancer skips that check. It waits, and logs why after 10 s. So a mistyped address now gets a warning, and no exit.

**Tests.** `TestAWatchingBalancerWaitsForAStoreThatIsAwayAtItsStart` in `internal/balance`, and `TestAWatchingBalancerPutsNoLimitOnItsFirstWaitForTheStore` in `internal/command`.
