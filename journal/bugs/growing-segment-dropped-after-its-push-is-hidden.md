# A growing segment's rows were read from neither half after its drop

**Found by** an independent, model-run test of hybrid tables. A new consumer took over a stream at noon and committed. The day was pushed, and the old consumer's segments were dropped without `force`.
That morning was then complete with 0 rows. In a second form, retention dropped the segments before an outage, and the boundary stayed before the live half's new start.

**Cause.** A dropped growing segment was taken to begin at its partition's latest sealed end, which was the new consumer's. And the store does not raise `whole_from` past a segment that is being filled, but accepted the drop all the same.
The model had one consumer a partition, and no outage in a stream with growing segments.

**Fix.** A growing segment that goes with no successor may have had any time that its partition's sealed segments leave open. When the oldest live rows go and the boundary cannot follow, the history
up to the new start is judged as if it had just been pushed. Both changes are refused, with the time to state.

**On the way.** `tidemark balance` sent the refused drops for ever, since the store blames the op that restates the period, and only a refusal of a step was counted.
It sets them aside and reports the refusal: `TestARefusalOfATablesDropsAsAWholeCountsAgainstEach`.

**Considered.** To raise `whole_from` in the second form would hide the rows of a stream that is replaying its outage into the growing segment, while the history's last day is half pushed. The store cannot tell that from a stream that skipped them.
So the outage's hours stay hidden from the push until `whole_from` is stated or the next day is pushed: `TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory` is expected to fail.

The tester's three other leads were real:

| Fault | Fix |
| --- | --- |
| A stream's first commit was refused over a pushed day that it lacked, since it replaces every live segment. | It is exempt if a growing segment follows. A stream that is made again in that very shape passes too, and its hole is read from the live half. |
| A live segment that was dated far ahead made a refusal advise that date, which would have turned the lag off until then. | If a hole goes on for a day past the history's end, the advice is that end. |
| `whole_from` did not rise to the live half's start if it was stated in the change that dropped the oldest rows. | It does, unless a segment is being filled. |

**Tests.** `TestARefusalNamesTheTimeThatLeavesNoPushedRowHidden`, `TestAStreamsFirstCommitIsNotRefusedOverAPushedDay` and `TestWholeFromRisesAlikeWhetherItIsStatedBeforeADropOrWithIt`.
`TestEveryUnforcedChangeLeavesEachRowOfAHybridTableReadOnce` has hand-overs, and outages in every kind of stream.

**Cost.** Where sealed ranges are cut to their rows there is nearly always a hole, so to drop even an empty growing segment takes `whole_from` or `force`. After an outage, retention may wait for the next push.
