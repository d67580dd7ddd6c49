# The store's own `whole_from` hid rows

**Found by** a model-run test of [the fix for the guessed boundary](boundary-hides-rows.md), minutes after it was made. Three bugs share this account.

| How it showed | Cause |
| --- | --- |
| One change pushed an old day and dropped a live segment. The boundary jumped past a half-pushed day, which read 1,000 of 2,000 rows. **The fix had caused this.** | Any drop beside any push was taken for a commit straight into the history, and raised the setting to the history's end. That happens after the boundary's checks. |
| The same, where the change really moves one partition's day into the history. | The rows went to a part of the history that the lag leaves unread. No setting is right for both partitions. |
| One change added today's segment and dropped an old one, and the setting was not raised. | Any new segment was taken to replace any dropped one. |

**Fix.** `lost` says which live rows have left, by range and partition, from the two tables and not from the delta, so it covers a switch too. The setting is raised for those, and never past the boundary,
so it cannot move that. A change that moves live rows to where the history is not read is refused. Dropping the last sealed segments that reach back also sets it, or the guess would overlook growing ones.

The same test showed that a revert of one of two late rows erased the setting. By then a revert had been taught to leave it alone.

**Tests.** Three more cases of `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead`, which lost the case that asserted the first bug, and `TestRowsAreNotMovedToWhereTheHistoryIsNotRead`.
The checkers had taken the setting from the log on trust. The audit now holds it to its purpose: a version that changes only a live half never takes the boundary back, and the setting never takes it on.

**Cost.** A stream that commits straight into the history needs `boundary_lag=0`.

## The next test of this fix

Another model-run test found six more faults in it, four of them new since a98e576. The full CI found the fourth too.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The drop of a live day that the history already had made it read as empty. | The setting was never raised past the boundary, which pinned that. | It may go as far as the first sealed live segment that is left, which is where the old guess went. The audit's rule says the same. |
| A Pinot re-import that pruned old days did not raise the setting. | Its new consuming segment has no range, so it "covered" everything. | A segment with no end covers nothing. |
| A change of 5,000 live segments that also touched the history took 35 s, and held up all writers. | Each lost segment was checked against every history segment of its time. | Only what the change pushes counts, merged into spans once. |
| A re-import was refused when a consuming segment was committed beside a push. | Its new range did not cover all time, so it counted as dropped. | A name that stays is not moved. |
| The first add to an emptied live half took the boundary back. | The record spoke of rows that had gone. | It is raised to that segment's start. |
| A late row before the history's first push was not recorded. | Nothing was recorded without a history. | It is. |

**Tests.** Five more cases of the table above, `TestASegmentThatGetsItsRangeIsNotTakenForMoved` and `TestALargeChangeToBothHalvesIsJudgedInOnePass`.

## And the next

A third model-run test found five more. The setting replaces the guess, so each way in which the guess would have risen must raise the setting too, and the fixes had gone case by case.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A live day that was dropped before its push read as empty afterwards. | The raise was capped at the history's end at the time. | It is not. |
| So did a day that was dropped one partition at a time. | Only the last drop's own end counted. | With no growing segment, the setting rises whenever the live half's start does. |
| A stream's first segment overwrote the writer's setting, and gave up the lag. **The last fix had caused this.** | Any setting on an empty live half was taken for stale. | It is removed as the half is emptied, and one that is given later stands. |
| A `put` that trimmed a day off a live segment, beside that day's push, hid it. | A name that stayed never counted as moved. | What is trimmed from its start counts. |
| The drop of one partition's pushed day takes the boundary past another's growing segment. | No boundary is right for both, and the store checks no change to a live half alone. | The drop is refused, under [the rule that replaced these fixes](whole-from-is-still-a-guess.md). |

**Considered.** Having routers take the later of the setting and the guess, where nothing is growing, would need less bookkeeping, but changes every reader's rule and both checkers.

**Tests.** Four more cases of the table above, which lost the one that asserted the third bug, and `TestRowsAreNotMovedByTrimmingALiveSegment`.
