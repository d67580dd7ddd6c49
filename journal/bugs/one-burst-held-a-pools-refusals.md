# One burst held all of a pool's refusals

**Found by** a model-run test.

**How it showed.** An overloaded router held the 429s on a pool's connections for 2 s, unless one table took most of its time. The pool's other tables then waited for connections.

**Cause.** No refusal passes one that is held. So one burst past the budget slowed all later ones to a poolful each 2 s, even if the router could have kept up with them.

**Fix.** A pool's refusals are held for 50 ms. If some are still held after 1.5 s, the pool offers more than the router can even refuse, and [backs up either way](../cost-of-refusing.md#how-long-to-hold-a-pools-refusals). Only then are they held long, and the short hold is tried again each 10 s.

**Cost.** Under such an overload the short hold answered 80% of the peak, against 95%. So the first 1.5 s should lose that, and a long overload about 2%. This was reasoned, and not measured again.

**Test.** `TestABacklogHoldsNoConnectionThatOtherTablesShare`.
