# A far router holds queries through a one-way cut

**Open.** A model found it by reading [the rule for late frames](stretched-link-then-cut.md), and a simulation has since shown it.

**How it shows.** A router's packets to the store are lost while changes are made. It holds, and then refuses, queries until the cut heals, where it should answer as stale.

| Round trip, ms | 400 | 600 | 700 | 750 | 800 | 850 | 900 | 950 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cuts that held it, of 8 | 0 | 0 | 0 | 0 | 7 | 5 | 3 | 1 | 0 |

Those had a change each 10 ms for the first second of the cut. We had expected it from half a second on.

**Cause,** from reading. A member sends the log for 700 ms after it last heard the router, and a frame is dated by the last question that was answered. With a round trip of 800 ms, the last frames seem to have spent 1.5 s on the link.
From a round trip of a second, writers wait for the router, so late frames hide nothing and hold nothing.

**Why it stays.** The router sees what it would if its link had slowed with a due change behind those frames, and must then hold. Frames would need a date of their own.

**Test.** `TestAFarRouterWhoseLinkIsCutOneWayHoldsNoQuery`, which is expected to fail. A script of the follower's inputs alone, with one late change, did not show it.
