# The leader's date decided how far growing copies had read

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** With the members' dates five minutes behind, a growing segment moved to a replica that had read nothing, and the only copy with its 6,000 rows was deleted.
With their dates a day ahead for a few seconds, a stream could not be committed for a day, nor its server drained.

**Cause.** Progress is by servers' clocks. But each report was cut to the leader's date, which made all replicas beyond it equal, and that date was recorded as how far a silent copy may have read.

**Fix.** Each heartbeat has its server's date, against the member's own monotonic stamp, so delay can only make it seem later. The roster and the ledger take the median of those for the present. The leader's date only breaks a tie.
To cut each report to its own server's date, or to take the latest date of all, would let one server's wrong clock take the others' replicas offline, or write a far date into the ledger.

**Tests.** `TestALaggardStandsInForNoCopyWhileTheLeadersDateIsBehind`, `TestALeadersDateThatIsAheadHoldsUpNoCommit`, `TestAnUnlistedCopyIsKeptForALaggardWhileTheLeadersDateIsBehind`, `TestOneServersWrongDateIsNotTakenForThePresent`.

**Cost.** Eight bytes more in each heartbeat, and a sort of the servers' dates four times a second. The leader's date still counts while no server has given one, or half are of 0.7. A far date that is already on record stays.
