# A large import or revert was refused after it had switched its data

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** An earlier export was imported with `--prune`. It swapped a large table, and put a `strict_groups` partition back on a server that had been drained since. The command exited 1 and asked for `force`,
but the large table had been swapped. A revert did the same. A Pinot import whose join was refused did not say that its segments were in.

**Cause.** [Strict moves take two passes](large-move-of-strict-table-is-judged-in-pieces.md). Only the second gives up copies, and it follows the switch. A dry run rehearsed it, and a real run did not.

**Fix.** An unforced job that has a second pass [rehearses](dry-run-hides-that-force-is-needed.md) itself first, and so is refused with nothing changed. If that pass fails all the same, because of a writer or a fault
meanwhile, the error says that the data has been changed. A Pinot import says that its segments are imported if what follows them fails.

**Tests.** `TestALargeJobThatIsRefusedOverAStrictMoveChangesNothing`, `TestALargeJobThatStopsAfterItsSwitchSaysThatItsDataIsIn` and `TestAPinotImportWhoseJoinIsRefusedSaysThatItsSegmentsAreIn`.

**Not chosen.** The second pass cannot always precede the switch: a partition that also gets new data on its new server would be split in between. It cannot be part of the switch, since it has no bound on its size.

**Still open.** Such a job can end in an error with its data in, as the second test shows, and a caller that interrupts it hears nothing. The manual said that the data is as before until the job's last version, and now names the version that changes the data.

**Cost.** Such a job does its member's work twice, and holds a private copy of the placement meanwhile. It orders no more loads. Forced jobs, small ones and those with no strict moves are not rehearsed.
