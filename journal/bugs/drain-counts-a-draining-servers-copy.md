# A draining server could become the last with a segment

**Found by** an independent, model-run test of the known weak spots. The project's own earlier runs had noted the move.

**How it showed.** A segment was on s1 and s2. s2 was drained, and the segment's replicas were then set to s2 alone. A drain of s1 passed as well, so the operator
was told that both might go. A `move` onto a drained server did the same.

**Cause.** The search for unlisted copies counted those on other draining servers. And a drain's verdict held only for its own moment: nothing kept later changes from undoing it.

**Fix.** That search uses the fleet without its draining servers. The rule has a new loss, `OnlyDraining`: without `force`, no change, an `add` included, makes
draining servers the only ones with a confirmed copy. If only a late load is in the way, it gets 503. The reproduction's own set-up is thus refused.

**Test.** `ops/testdata/drains.txt`.

**Cost.** A writer that names only draining servers for a new segment is refused. Each new replica costs one more look-up of its server.
