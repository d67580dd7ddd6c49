# One forced move let other segments' last copies be unloaded

**Found by** the project's own earlier runs.

**How it showed.** Segment `a` was moved to the external server x with `force`. Segment `b` was then set, without it, to s2 and x. s2 lost its disk within
the grace period, and `b`'s old server unloaded the last real copy on x's word.

**Cause.** `force` is remembered as a label on the external server, and the label counted for every segment online there.

**Fix.** The listing itself says which segments were forced. The label counts only for a segment that no registered server lists, and taking the last registered
server off a listing always needs `force`. That closes the two quiet ways there: a `put` that lists only external servers, offline, and removing a replica that is awaited.

**Tests.** `ops/testdata/vouching.txt`; `TestAWordAllowsNoUnloadWhileARegisteredServerIsListed`.

**Not chosen.** A flag on each segment is exact, but is a new stored format, which routers of the last release could not read during an upgrade. A list of ids in
the label grows with every segment moved, and goes to every router each time.

**Cost.** A `put` with `offline` on external servers alone needs `force`. A copy given up by force stays while a registered replica is still listed and
unconfirmed. A segment that an earlier release left on a vouched server alone, by one of the quiet ways, still counts as forced.
