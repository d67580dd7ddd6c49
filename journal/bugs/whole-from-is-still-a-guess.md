# The store's `whole_from` guessed past what it could know

**Found by** a fourth model-run test of [the fixes to that setting](whole-from-moves-boundary-unguarded.md). Days are of 1,000 rows, the lag is a day, and nothing is forced.

| Steps | Result | At a98e576 |
| --- | --- | --- |
| The history has half of day 3. Live day 3 is dropped, and put back or reverted. It also overrides a writer's setting. | 400 rows: the returning day is taken for a late row. | Right |
| A live segment is dated day 60, and the one before it is dropped. The stray is dropped too, and half of day 5 pushed. | 400 rows: the setting rose to day 60, and nothing lowers it. | Right |
| A late row's segment is dropped beside a consuming one that has no range and is not `growing`. | The writer's setting is raised past the consuming rows. `HasGrowing` should be `isFilling`. | No such setting |
| The live half is emptied, and refilled with a segment that has a late row. | The history's last day is hidden, since emptying removed the setting. | Wrong too |
| One change pushes a day, and trims it from the *end* of a live segment. | Accepted, and read from neither half. `MovedPast` counts only a trimmed start. | Wrong too |

An earlier test had left one more: the drop of one partition's pushed day took the boundary past another's growing segment.

**What was tried.** Three rounds of fixes, case by case. Each passed every earlier script and made new faults.

**Cause.** The store moved the boundary on changes that it cannot tell apart: a day that returns looks like a late row, and a mistaken drop like retention. It then took its own record for a writer's word.

**Fix.** One rule: *only a writer can vouch for the history past its lagged end.*

- A change to the live half leaves the boundary where it is, unless it empties the half or fills an empty one. The store raises `whole_from` for dropped rows, and only up to the lagged end.
- A change that would need more is refused until the writer states `whole_from`. `hybrid.Check` runs on every change to either half's segments.
- The store writes its own value with a sign, so that neither the checks nor a revert takes it for a writer's. A revert leaves the store's, and lowers a writer's only if the live half is as the run left it.
- `lost` subtracts ranges, so a trim counts at either end.

**Considered.** To refuse every drop after the boundary is simpler still, but the revert of any add would need `force`. To remember each dropped span would refuse a routine push weeks later, with nothing for the writer to state.
So a drop of rows that the history lacks, and that are not their partition's oldest, is a deletion. A second setting for the store's record would have changed every reader of the first.

**What cannot be known.** If the batch brings deleted rows after all, they show once the boundary passes them, like any row that the stream never had. The push is refused only where the ranges prove the hole.
A join is its writer's word that the live half is whole from its start. A row that comes below the boundary [stays unseen](what-the-store-cannot-know.md).

**Tests.** `TestEveryUnforcedChangeLeavesEachRowOfAHybridTableReadOnce` generates steps against a model of real rows, and failed at its first case before the fix. It also showed that an emptied half needs a word even when its new rows start after the history's end. `TestRoutineUseOfAHybridTableNeedsNoForce` holds the other side.
`TestAChangeThatLeavesAHybridTableInDoubtWaitsForItsWriter` has the cases above by name. See also `TestHalvesAreNotJoinedOverADayThatOnePartitionOfTheStreamLacks` and `TestARevertLowersAWritersWholeFromOnlyWithTheRowsThatWentUnderIt`.
In `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead`, the drop behind the record gives 10 again, a refill is covered, and the cases that took the setting past the lagged end assert that it stops there.

**Cost.** To drop a live day that the boundary has not passed takes `whole_from` or `force`, and `force` does not move the boundary. A change to a half's segments is sealed once more for the check, twice if its draft is kept.

This fix had faults of its own, and lowered three test cases wrongly. [The next account](reimport-keeps-whole-from-before-the-live-half-starts.md) has them.
