# One server past the limit stopped dead ones from being marked down

**Found by** an independent, model-run test of the store at its limits. After a store had had its million servers, one more registered. A dead server
then stayed up, and the new one was told nothing.

**Cause.** The roster gave the new server the next id without checking the limit, as the `server` op does. All servers' news shares one delta, which was then invalid on every try.

**Fix.** A new name is refused as it connects, with the reason. One that connected just before another took the last id is left out of the delta.

**Tests.** `TestAServerPastTheLimitIsRefusedAndDeadOnesAreStillMarkedDown` and `TestAServerThatFindsNoIDLeftIsNotListed`. **Cost.** None.
