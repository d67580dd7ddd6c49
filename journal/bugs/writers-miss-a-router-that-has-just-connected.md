# Writers did not wait for a router that had just connected

**Found by** the project's own CI, once: `TestASlowFollowerHasEveryChangeWithinTwoSecondsOfItsAcknowledgement`, while it fetches a checkpoint.

**How it showed.** A follower came back from a cut, and a member answered it. The next change was acknowledged at once, and reached the follower 6.4 s later, with its checkpoint.
The changes after it waited, as they should. No answer was wrong, since [the lease](no-hold-after-one-way-cut.md) held the follower's queries.

**Cause.** The leader looked at each member's routers, its own too, every 50 ms, and decided on the last look. A member can answer a new session sooner than that.
The same gap followed a router's return from a pause, and its word that it is joining.

**Fix.** Each change asks for a look at every member, and is not acknowledged on an earlier one. Changes share a look. At first it ran beside the commit, which [was too soon](writer-misses-router-that-connects-during-a-load.md).
A member whose last look began 0.5 s ago is passed over, so a paused one is not waited for at every change.

A member could have kept silent to a new session until the leader knew of it. That costs writers nothing. But a router acts as cut off until it is answered,
and the 2 s after a cut heals have no time to spare.

**Tests.** `TestAWriterWaitsForARouterThatConnectedJustBeforeItsChange` in `internal/store/write/intake` failed at every phase of the 50 ms.
`TestAWriterDoesNotWaitForTheNextRegularLook` and `TestAPausedMemberHoldsUpWritersOnceAndBriefly` bound the cost.

**Cost.** A change waits for one or two round trips to the furthest member in contact, where a majority was enough. A member that pauses or is cut off holds up writers once, for up to 0.5 s.
While changes arrive, the leader calls each member up to 500 times a second, as it does while writers wait for a router.
