# A replace had a released last copy unloaded

**Found by** an independent, model-run test of the fixes to the last-copy rule.

**How it showed.** A segment was moved, and its new server lost it, so the old server kept the last copy as `released`. Without `force`, a `replace` whose successor was
listed offline and could not be loaded got 200. The name was gone, so the last copy was unloaded. With a sound replica, the same `replace` got 409.

**Cause.** A successor needed a confirmed copy only if the placement showed one for what it replaced. An awaited replica shows none, and that is just when a server keeps one unlisted. A switch had the same gap.

**Fix.** `copies.Trade.Dropping` takes any dropped segment that lists a registered server to have a copy. Both a `replace` and a switch use it.

**Test.** `ops/testdata/unlisted_successors.txt`.

**Cost.** Replacing a segment that never loaded with another that is not confirmed needs `force`, or a `drop` and an `add`.
