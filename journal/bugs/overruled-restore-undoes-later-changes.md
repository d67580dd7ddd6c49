# An overruled restore undid changes acknowledged after it

**Found by** the project's own earlier runs, and [stated as a limit](../restore.md#a-restore-that-the-store-has-outlived).

**How it showed.** With five members: restore one with `--overrule`, as the Kubernetes steps always do. Start the other four first, and make a change.
At their next restart they followed the restore, and the change was gone.

**Cause.** The flag was needed only where a reboot or a moved folder hides the order. But it erased the restore's stamp, so it also silenced
members that knew for certain that they had served since.

**Fix.** A stamp holds the date too, and whether its boot time is exact. Exact stamps always decide. Where one is not, `--overrule` lets the dates decide.
To undo what a member has served on purpose, the operator restores again or renames its folder.

**On an external etcd** the guard had failed once in 15 runs, and a cause was found by reading. There was a second one. The member checked the
sequencer's stamp, and only then noted the log's head. A member that claimed and committed between the two passed both. The stamp is checked again after the head is noted.

**Tests.** `TestOverruledRestoreGivesWayToChangesAcknowledgedAfterIt` in `test/member`, with and without moved folders.
`TestRestoreOnAnExternalEtcdGivesWayToAChangeMadeAsItIsLoaded` holds the member in that gap with a named pipe. Both lost the change before.

**Wrong dates.** The dates were believed even where they could be seen to be wrong. A restore that is dated in its member's future is recorded as made long ago. Reports also carry the sender's date, and the
restore must come last both by the dates as written, and with the two machines' present difference taken out. `TestAnOverruledRestoreOnAWrongDateKeepsLaterChanges` and
`TestAnOverruledRestoreIsNotFollowedOnTheWordOfADateThatIsStillAhead` show the two.

**What cannot be mended.** "Serve, stop, restore" and "restore, serve, stop" leave the same disks but for their clocks. So a change can still be undone if all of
these hold: `--overrule` was given, the members were started in the wrong order, a machine rebooted or a folder moved, a date was
wrong by more than the time from the restore to the last service, and nothing shows that any more. Refusing is what happens without the flag. Where folders move at every start, that would refuse every restore.
`TestAnOverruledRestoreWhoseWrongDateHasPassedKeepsLaterChanges` is expected to fail. A stamp from an earlier build has no date, and counts as the operator says.

The two runs, with no router in reach and a reboot before each start:

| | 10:00 | 10:10 | 10:20 | The right result |
| --- | --- | --- | --- | --- |
| A | Member 0 stops. | The other four commit X, and stop. | Member 0 is restored. | X is undone: that is what the restore is for. |
| B | All stop, and member 0 is restored by a clock that says 10:20. | The other four commit X, and stop. | | X is kept. |

At 10:30, with every clock right, the five disks are the same in both, raft's terms included.

**Could narrow it, not built.** A router that answered the restore, and has a higher version when the member starts, shows B without a clock. A member would have to ask routers before it founds an epoch.
Refusing whenever another member has a version that the routers lacked would refuse a plain restore of a store that was killed under load.

**Cost.** A member whose date was ahead holds up an overruled restore until that date has passed, or its folder is renamed. Stamps have two more fields, which earlier builds ignore.

**Closed later.** What was left open here went when [restores came to go by commands](../restore-by-command.md). Those tests now pass.
