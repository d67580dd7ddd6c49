# A restore or a recovery gave up versions that were in sight

**Found by** independent, model-run testers of the operator's tools.

**How it showed.** Each command exited 0 and undid acknowledged changes: `recover` beside routers with `--tables`, `restore` beside an ejected router,
and `restore` into a folder whose own log was 20 versions past the backup.

**Cause.** The refusal depended on why a router's placement had not been taken, and two reasons were exempt. The folder's own log was never read.

**Fix.** One check, in `backup/losses.go`, after the placement is chosen. If a router has served a version that it does not include, by number or by mark, or the folder's log has one,
the operator must repeat the highest in `--discard`, as for `--join`. `--no-roll-forward` already says as much. `--overrule` does not, since it is about nodes that give no answer.

A restore now runs etcd on a copy of the log, and etcd ends the process over a damaged database. That is just when one restores, so the copy's pages are checked first, and a damaged log is only named.

**Not chosen.** Taking the tables of routers that have only some: nothing shows that the other tables were unchanged, and one change can move rows between two.

**Tests.** `TestARecoveryGivesUpWhatARouterCannotHandOverOnlyByName`, `TestARestoreGivesUpItsOwnMembersLaterLogOnlyByName`, `TestADamagedDatabaseIsNamedAndBarsNoRestore`.

**Cost.** More restores need a second run, and one into a used folder needs room for a copy of its log.
