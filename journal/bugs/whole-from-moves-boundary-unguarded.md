# The store's own `whole_from` hid rows

**Found by** a model-run test of [the fix for the guessed boundary](boundary-hides-rows.md), minutes after it was made. Three bugs share this account.

| How it showed | Cause |
| --- | --- |
| One change pushed an old day and dropped a live segment. The boundary jumped past a half-pushed day, which read 1,000 of 2,000 rows. **The fix had caused this.** | Any drop beside any push was taken for a commit straight into the history, and raised the setting to the history's end. That happens after the boundary's checks. |
| The same, where the change really moves one partition's day into the history. | The rows went to a part of the history that the lag leaves unread. No setting is right for both partitions. |
| One change added today's segment and dropped an old one, and the setting was not raised. | Any new segment was taken to replace any dropped one. |

**Fix.** `hybrid.Lost` says which live rows have left, by range and partition, from the two tables and not from the delta, so it covers a switch too. The setting is raised for those, and never past the boundary,
so it cannot move that. A change that moves live rows to where the history is not read is refused. Dropping the last sealed segments that reach back also sets it, or the guess would overlook growing ones.

The same test showed that a revert of one of two late rows erased the setting. By then a revert had been taught to leave it alone.

**Tests.** Three more cases of `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead`, which lost the case that asserted the first bug, and `TestRowsAreNotMovedToWhereTheHistoryIsNotRead`.
The checkers had taken the setting from the log on trust. The audit now holds it to its purpose: a version that changes only a live half never takes the boundary back, and the setting never takes it on.

**Cost.** A stream that commits straight into the history needs `boundary_lag=0`.
