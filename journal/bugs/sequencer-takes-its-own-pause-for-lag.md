# The sequencer could take its own pause for a replica's lag

**Found by** the project's own fault test: `TestResultsHoldUnderFaults/engine` in `test/audit`, on a loaded machine.

**How it showed.** A version took offline a growing replica that had kept up, with no fault on its server. The audit could place that version only within 3.3 s.

**Cause.** Inferred, since the run's record was not examined, and there are two candidates. One is [a move](move-takes-another-replica-offline.md), which did this to
a replica that was late to answer. The other is a pause of the sequencer for longer than `max_lag`. Afterwards each server's waiting reports are read by its own
goroutine. If a tick comes when one's are read and another's are not, the second looks behind by the whole pause.

**Fix.** For half a second after a gap of a second between ticks, lag takes no replica of a server that is up offline. Servers' silence already had that allowance.

**Test.** `TestASequencerDoesNotTakeItsOwnPauseForAReplicasLag`, which sets up the state that a pause leaves.

**What remains.** A server that is itself starved for `max_lag` is rightly taken offline, and the audit excuses only the faults that it made.

**Cost.** After such a pause, a real laggard is read for half a second more.
