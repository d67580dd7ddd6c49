# A drain passed the furthest growing copy when it gave no progress

**Found by** an independent, model-run test of the fixes to the last-copy rule.

**How it showed.** One replica of a growing segment was stalled, so the other's drain was refused. That one's sidecar then lost its folder, and reloaded slowly. The drain passed, and with
the server stopped an answer had 5 of 100 rows.

**Cause.** The sidecar gave no progress for an id that it had no record of, and the store took no progress for 0. So the laggard was the furthest copy, and stood in for itself.
A commit, a retirement and an unload read progress the same way, and so an engine that had just restarted, or a gap in a listing, had the same effect.

**Fix.** A listed replica that gives no progress, or is being loaded again, counts as up to date, like one on a server that is down. So does a released one that asks to unload and gives none.
The sidecar also reports the progress of ids that it has no record of, and of their spares, and 0 for a growing one that gives none. That covers a copy that is no longer listed.

**Tests.** `TestALaggardStandsInForNoCopyWhoseProgressIsUnknown` and `TestAReleasedCopyWhoseProgressIsUnknownIsNotUnloadedForALaggard` in the roster, and
`TestTheFurthestCopyGivesTheProgressThroughoutAHandover` and `TestAGrowingCopyIsReportedThoughItsEngineGivesNoProgress` in the sidecar.

**A copy that reports left out.** The store learns of an unlisted growing copy only from its progress, so a drain or a commit overlooked one that a Go storage left out, or that an engine's listing had lost.
The holder itself knows which of its copies are growing, and reports 0 for each that has no progress, lost ones included. A server whose report does not come counts as keeping every growing segment.
`TestAServerKeepsAnUnlistedCopyThatItsReportsLeaveOut` and `TestAServerWhoseReportNeverComesMayKeepAnyGrowingCopy` show these, and `retire_unlisted.txt` in `internal/store/ops` the same rule for `retire_server`.
A holder looks up each of its replicas once, as it starts.

**Cost.** While one replica cannot load or has not started, a commit, move or drain needs a stand-in that reads up to the present within the confirm timeout, or `force`.
