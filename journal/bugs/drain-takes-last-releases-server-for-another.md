# A drain took the last release's server for another

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** During an upgrade from a98e576, a sound drain of one of its servers was refused: "another server answers at its address". After a restore, its `keeps:orphans` was never cleared.

**Cause.** The store excused a server that names no build from signing its listing, and from saying when its count of orphans is whole. That release names its build, and does neither.

**Fix.** A server says in its handshake that it does both.

**Test.** `TestOnlyAServerThatSaysItSignsItsListingMustDoSo`.

**Cost.** One more field in the handshake.
