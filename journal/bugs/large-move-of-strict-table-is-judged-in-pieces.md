# A large move of a strict table was judged in pieces

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** An import moved every partition of a `strict_groups` table whole, from one server to another. Over 1 MiB it was refused for splitting a partition. With `force`, a
version in between did split one, and queries were refused. Reverts did the same.

**Cause.** Moves are committed in batches that are cut by size, and each batch was judged alone.

**Fix.** A large job moves a strict table's segments in two passes. The first adds the new servers, so the old one stays whole. Then the data changes. The second takes the old
servers away, while the new one is whole.

**Test.** `TestALargeMoveKeepsEachStrictPartitionWholeOnSomeServer`, for a revert, and for imports that also change data.

**Not chosen.** One change for each partition. A partition can be over the limit of a change, and one that also gets new data would still be split between its move and the switch.

**Cost.** Twice the changes for those moves. A job that stops between the passes leaves extra replicas, until it is run again.
