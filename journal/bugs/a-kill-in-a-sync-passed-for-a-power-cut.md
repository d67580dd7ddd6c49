# A kill during a sync passed for a power cut

**Found by** an independent, model-run tester.

**How it showed.** All three members were killed during a sync, and one lost its disk. The next start was interrupted before an election. The store then waited for `recover`, and said that a log "may have lost its end unseen", though no machine had rebooted.

**Cause.** A kill between a save and its record leaves the record of the log's length short, which [the mark of a run](../doubtful-disks.md) allows. If etcd next stopped without appending, the mark of that stop named the short length, and did not fit the log.

**Fix.** Before it runs etcd on a log that is vouched for, a member syncs the log and raises the record to its end.

**Test.** `TestAKillInASyncAndAFruitlessStartDoNotPassForALossOfPower`.

**Cost.** Eight bytes are written at each start.
