# The store's `whole_from` still guesses

**Found by** a fourth model-run test of [the fixes to that setting](whole-from-moves-boundary-unguarded.md). **All of these are open.** Days are of 1,000 rows, the lag is a day, and nothing is forced.

| Steps | Result | At a98e576 |
| --- | --- | --- |
| The history has half of day 3. Live day 3 is dropped, and put back or reverted. It also overrides a writer's setting. | 400 rows: the returning day is taken for a late row. | Right |
| A live segment is dated day 60, and the one before it is dropped. The stray is dropped too, and half of day 5 pushed. | 400 rows: the setting rose to day 60, and nothing lowers it. | Right |
| A late row's segment is dropped beside a consuming one that has no range and is not `growing`. | The writer's setting is raised past the consuming rows. `HasGrowing` should be `isFilling`. | No such setting |
| The live half is emptied, and refilled with a segment that has a late row. | The history's last day is hidden, since emptying removed the setting. | Wrong too |
| One change pushes a day, and trims it from the *end* of a live segment. | Accepted, and read from neither half. `MovedPast` counts only a trimmed start. | Wrong too |

**What was tried.** Three rounds of fixes, case by case. Each passed every earlier script and made new faults, so a fourth was not made. The root is that the store moves the setting on changes that it cannot
tell apart: a day that returns looks like a late row, and a mistaken drop like retention. The next attempt should have it raise the setting only up to the lagged boundary, where the history is taken to be whole,
and refuse any change to the live half that would move the boundary past that, until the writer states `whole_from`.

Two cases of `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead` were changed to follow the last fix, and the same test judged that wrong: the drop behind the record should give 10, and a refill should be covered.

**Tests.** `TestTheBoundaryEndsWhereTheLiveHalfIsWhole` and `TestRowsThatAreTrimmedFromALiveSegmentsEndCountAsMoved`, both expected to fail.
