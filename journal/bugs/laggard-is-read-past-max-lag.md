# A laggard was read past max_lag

**Found by** the project's own earlier runs, and reproduced by an independent, model-run test of streams.

**How it showed.** Server a was declared down, so b stayed online although stalled. After a was declared up, and that was acknowledged, queries read b 10 s behind,
with `max_lag` at 2 s. Also, a new replica that gave no progress was listed online after 2 s, and its queries failed.

**Cause.** Laggards were weighed only at the next tick, up to 250 ms later. And with nobody ahead, no progress counted as caught up.

**Fix.** After a change with a `server` or `table` op, the sequencer weighs the growing replicas and commits the amendment before it answers the writer.
A replica with no progress counts for no change, forced or not: routers refuse its replies anyway.

**Tests.** `TestALastResortGoesOfflineAsSoonAsABetterServerIsDeclaredUp`, `TestAWriterThatDeclaresAServerIsAnsweredOnceLaggardsAreWeighed` and
`TestAReplicaThatGivesNoProgressIsNotListedOnline`.

**Not chosen.** Putting the amendment in the writer's own version. The log would then say that the writer set those replicas offline, and a revert would undo that.

**What remains.** The two versions are one commit apart, and a router may answer between them. A laggard is also read until its version reaches a router,
which takes longer behind a large amendment or on a slow link. An answer's `progress` is true in each case.
A router cannot judge the lag itself: to it, an old `progress` from one replica looks like a stream that has stalled on all, whose answers must stay complete.

**Cost.** Such a change waits for one weighing, about 5 ms for 10,000 growing segments, and for a second commit if a replica must move. An engine must
report progress within the confirm timeout for its first replica to be added.
