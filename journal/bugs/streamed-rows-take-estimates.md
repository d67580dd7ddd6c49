# A streamed answer's `rows` took replicas' estimates

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** On one version, `rows` differed between a plain query and a streamed one, and with the replica that answered.

**Cause.** Plain answers had learnt to take a growing segment's rows from the version. Streams add up their replies in another place.

**Fix.** Both go through `sumsOf` and `addListedRows`.

**Test.** `TestRowsFollowTheVersionWhateverAReplicaWasToldOfAGrowingSegment`, which now also streams.

**Cost.** None.
