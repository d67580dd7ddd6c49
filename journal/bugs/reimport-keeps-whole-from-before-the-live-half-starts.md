# The store's `whole_from` lay before the live half's start

**Found by** an independent, model-run test of [the rule that only a writer vouches for the history](whole-from-is-still-a-guess.md).

| Steps | Result | Cause |
| --- | --- | --- |
| A pruning import, or retention after an outage, leaves a live half that starts at noon of the history's last day. | That morning is complete with 0 rows. | The store raised the setting only to the end of the dropped rows, and any overlap satisfied the check of a push. |
| That import is refused, and its advice followed. | Likewise | The advice named the end of the old rows, and not the start of the new. |
| `live_table` is changed, with the same `whole_from`. | The setting is erased, and a half-pushed day is read. | An equal value was taken for none, after the guard had seen it. |
| One of two drops that emptied the live half is reverted, or the table is dropped and imported. | The last day has 0 rows. | Every revert was exempt from the refusal of a refill, and a missing table was not an empty one. |
| A compaction of 4,500 live segments is reverted. | Other writers wait for 1.2 s. | The restored segments were copied for each hole between them. |
| A revert that refills the live half is large enough to be staged. | It is refused. | Only puts and replaces were known for a revert's. |

**Why the model missed them.** Its stream never paused, so the live half had no hole but those that a drop had just made. No step replaced a whole half or dropped a table, and its writer
always stated the true time, never the advised one. With outages, remade halves and a writer who follows advice, it failed at its third case.
It still sends only plain changes, so reverts and a second live table have tests by name.

**Fix.** The history needs no writer's word for a time at which the live half has nothing, since it cannot have less.

- When the oldest live rows go, the setting rises to the new start, unless a segment that is being filled may go back further. A half that keeps no segment is judged as a join is.
- A history segment is not left after the boundary over a hole of a day or more in the stream. That check also runs when `history_table` changes or the boundary goes back, so a lowered `whole_from` meets it at the commit.
- A segment that only starts earlier, as one with a late row does, does not make a dropped one a deletion.
- The op that changes `live_table` removes `whole_from` unless the change states it, so the guards see what will be stored.
- A revert refills an empty half only if nothing was kept and neither half has changed since. A staged one is known by its job's name.
- The store marks a negative value of its own with `-0`, so a writer's negative one counts as stated.

**Considered.** To treat any hole as the history's gaps are treated would refuse each push of a stream that is quiet at night.

**What cannot be known.** A hole of under a day within a stream, or one that a late row's segment spans, looks like a quiet time. So does a hole that ends after its day was pushed, until the older segments go. If a segment is being filled, [their drop is refused instead](growing-segment-dropped-after-its-push-is-hidden.md).
A stream that is made again before its first commit looks like that commit, and is refused only where the ranges prove a hole and no growing segment follows.
`TestAShortHoleInAStreamIsReadFromTheHistory` and `TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory` are expected to fail. [A fix was undone](outage-is-read-from-the-live-half.md).

**Tests.** `TestEveryUnforcedChangeLeavesEachRowOfAHybridTableReadOnce`, `TestAHybridTableReadsNoTimeFromALiveHalfThatLacksIt`, `TestWholeFromGoesToAnotherLiveTableOnlyIfItIsStatedAgain`,
`TestARevertThatRefillsPartOfALiveHalfWaitsForWholeFrom`, `TestAStagedRevertRefillsTheLiveHalfThatItsVersionEmptied` and `TestTheRevertOfACompactionIsJudgedInOnePass`.
Three cases of `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead` had been lowered to the wrong value, and expect the live half's start again.

**Cost.** A push over a stream's day-long silence needs `whole_from`, unless the halves count the same rows. Each push reads the live segments from a day before the boundary on.
