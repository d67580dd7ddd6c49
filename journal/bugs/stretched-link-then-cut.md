# A router whose link slows and is then cut answers without a due change (open)

**Found by** a review of [the rule for backlogs](../held-through-an-outage.md#a-third-tester). An independent, model-run tester showed it.

**How it showed.** A link took 0.7 s, so writers did not wait for its router. After an acknowledgement it passed one frame each 0.75 s, and was cut 2.5 s later. The router then answered as stale, without the change.
A link that was slow beforehand did no harm, since the writer waited.

**Cause.** Only old proofs arrived. None named the change, and none was a long frame.

**Tried.** A proof that comes 2 s after the last answered question made a backlog, unless the router had been paused or the member had said that its reads were slow. That held this router.
But it also held a router that had every change, if one member's link was slow as the store stopped. Every router has that member, so all would refuse for the whole outage. We judged that worse than an answer marked stale.

**Left to try.** Members could say with each proof whether writers already wait for this router. Only late proofs that say no would bind.

**Tests.** `TestALinkThatStretchesShortFramesAndIsThenCutHidesADueChange` shows the bug. `TestOneMembersLateProofsHoldNoQueryThroughAnOutage` fails under the rule that we tried.
