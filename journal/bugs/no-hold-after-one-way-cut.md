# A connected router answered without changes that were acknowledged seconds before

**Found by** independent, model-run tests of the router and of the store.

**How it showed.** For 5 to 10 s a router answered `complete`, and not stale, on a version that lacked an acknowledged change. Each of these was enough:

| Fault | Why writers had stopped waiting |
| --- | --- |
| A cut from the router to the members only | The members heard silence. The router took arriving bytes as a sign that it was heard. |
| A reset while the router applied a large change | It could not redial until the delta was applied, and only that same loop could start a hold. |
| A reset that only the leader saw | The leader forgot it after 0.5 s, and the others left it out for 1.2 s, as one that hears the leader. |
| A reset between members | One failed call replaced a member's word on its routers with "none". |
| A change just after a router joined | The leader's last look was up to 50 ms old. |

**Cause.** One exception in the hold: no deadline applied while "writers have waited for it ever since". The router inferred that from timers that had to match the members'.

**Fix.** The exception is gone. In contact, a router answers only within 2 s of asking a question whose answer it has applied, a proof or a survey. The deadline is in the
view, so a stuck loop holds queries by itself. Writers still wait for slow routers, but only to keep them answering. Two of the gaps were also narrowed at the members: a
member's word outlasts failed calls by 0.5 s, for drains too, and a `Busy` message voids what a router last said of its links.

The lease alone made a slow router hold queries behind every backlog. These won that back:

| Step | What it gained |
| --- | --- |
| Surveys from an age of 600 ms, each kept with its question | A slow router answers while writers wait for it. Keeping only one pending answer would let the lease run out behind the slack. |
| The sequencer answers a survey alone | Surveys with a member down, where a 0.6 s stall used to mean 10 s of refusals. Every term commits a version before it takes a change. So if a quorum read finds only this term's versions, no other member has acknowledged anything past the term's start. |
| One more session, for surveys alone | With the two steps above, the election test still failed: two members were left, and both sessions carried the backlog. It also covers a router that reaches one member. |
| Contact ends after 1.5 s, where sessions end after 2 | At 2 s the last proof's lease would end first, and every outage of the store would hold queries for a moment. |

Never leaving the last clear session was the other way to get answers through. It was not built: a trickling source could then be left only by hanging up, and a change that takes longer than the patience would never arrive.

**Tests.** `TestAFeedWhoseLoopIsStuckOffersNoViewThatLacksADueChange` in `feed`; `TestAResetBetweenMembersEndsNoWaitForARouter` in `intake`; the scenarios `holding`, `cleared` and `election`;
and the simulation, which has resets, one-way cuts and a blocked feed, and a check of every connected follower's answer. `TestASequencerSpeaksForEarlierTermsOnlyWhileThereIsNoLaterOne`
holds the sequencer's survey.

`TestAnElectionHoldsNoQueryOfASlowFollower` allowed no hold at any instant, which cannot stand beside the promise. If an election outlasts the lease, the first sign of the new leader may be a head that the
router lacks. It cannot know that this was not acknowledged 2 s ago until a survey says so. The test that replaces it allows one brief hold for each term that began and for a stall, and only just after those. It doubles the backlog, and watches until that has crossed. The `election` scenario
still allows no hold in an election of a second.

**Cost.** Queries wait while one delta takes over 2 s to apply, while a running router fetches a checkpoint, and for one exchange after a pause of 2 s. A slow router is held for a change that was
committed before an election, if a member is down. Routers of earlier releases get no surveys from these members, so after a break they hold until they have the whole backlog ([an election is none](mixed-builds-refuse-after-an-election.md)). With a member down, a drain takes 0.5 s longer.

## What no design can give

The manual assumes round trips under 200 ms. Take a router that has been cut off for a minute, and must answer, marked stale. In one run the cut goes on. In another it heals, a change is
acknowledged at that instant, and 2 s later a query comes. If nothing from the store can have reached the router in those 2 s, it sees the same in both runs, so it answers in both. Making writers wait does not help, as the store
does not know of the healing either. So any router that answers while cut off needs a bound on the link's delay. Ours is what a new session takes: up to 1.2 s and four round trips. Counting a bare TCP connection as
contact would make that one round trip, but a paused member's kernel accepts connections too, so routers would hold queries during an outage.

The bound is needed only as a cut heals. A router that hears the store keeps the promise at any round trip, by holding its queries.
