# A store started from a shortened log

**Found by** an independent, model-run test of a fix.

**How it showed.** All three members restarted: one behind, one empty, and one whose raft log had been shortened by damage. In four runs of four the store started without an acknowledged change. In 31564537 the members diverge instead.
`recover` also missed such damage if the database had not saved the lost entries, or if the log was its own. And it called a sound log damaged if its writes had stalled.

**Cause.** The comparison at a start ignored damage. Damage was also guessed, from a database that was ahead of its log. etcd saves its database late, and may apply an entry before it logs it, so the guess erred both ways.

**Fix.** A member records its log's length in a second file, after each write and before it acknowledges that (`consensus/length.go`). A log is damaged if it is shorter. A comparison needs a majority of sound logs. A database that is ahead matters only if no log that is kept reaches as far.

**Test.** `TestAShortenedLogIsGivenUpOnlyByName`, `TestALogWhoseWritesStalledIsNotDamaged`, `TestAStoreWithOneShortenedLogStartsByItself`, `TestTheRecordedLengthIsNeverPastASoundLog`, `TestNoComparisonStartsWithoutAnEntryThatWasApplied`.

**What that left.** The record was not synced, so a loss of power could leave it short. And 31564537 kept none. Damage to the last entries then passed for a torn tail, and lost a change beside a lost disk.

The record is now synced before the entries are acknowledged. A log with no record counts in a comparison, unless another is lost and there is none to spare.
We thought of distrusting the record after a reboot instead. That needs no sync, but every power cut that killed one disk would need an operator.

`TestAShortenedLogIsNoticedThoughItsLengthWasNotRecorded` had a case that wrote a short record by hand, which no crash can leave now. `TestALossOfPowerLeavesNoAcknowledgedEntryUnrecorded` replaces it.
`TestAStoreWithEveryLogStartsThoughNoLengthWasRecorded` is the plain upgrade.

**Cost.** Each write to the log takes a second sync after the first. Such a sync took 0.33 ms on a virtual disk (`dd`, 500 overwrites of 8 bytes). The rate of changes was not measured again.
A store that is stopped on 31564537, and started on this build with one of three disks lost, needs `recover`.
