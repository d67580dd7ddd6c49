# A dropped copy that returns misses what became of its name

**Found by** a model's reading of the code, for over 512 segments. A test of the ledger shows it for one, too.

**How it shows.** A segment is dropped, and its server runs without its volume. The name is added again elsewhere and compacted, and the compacted segment is lost. When the volume returns, the ledger lets its copy be unloaded, though it may be the last with those rows.
While the volume is still away, the server can be drained or retired. So it can if the volume went first, with over 64 segments, and the drop came later.

**Cause.** A copy that was only dropped has no successors. So when it is written off it leaves no heirs, and nothing keeps its name.

**First fix, since removed.** The heirs kept the highest id of such copies, and one that returned was kept while any segment lacked a confirmed copy. We guessed that names would take too much room.
That rule was too wide for drains, so they went without it. It also knew no progress, so a growing segment that had replaced the namesake counted before it had read a row.

**Fix.** The heirs keep a 32-bit hash of each vanished copy's name. Whatever has such a name is an heir, and is followed like any other, with the progress that it owes. Unloads, drains and retirements go by that one record.
Where names are not known, as for a range, or number over 1,000 written-off entries of a table, the whole table is an heir. A namesake that had no registered server used to be replaced with no entry, so while any server has heirs, every replacement gets one.

**Tests.** `TestAServerWhoseVolumeIsAwayIsNotRetiredWhileALaterNamesakeIsLost`, `TestAServerWhoseVolumeIsAwayIsNotRetiredWhileWhatReplacedALaterNamesakeIsLost`, `TestACopyThatReturnsWaitsUntilTheStreamThatReplacedItsNamesakeHasCaughtUp`
and `TestACopyThatVanishedWaitsForNoSegmentOfAnotherName` all failed before. The model test of written-off copies now goes by names too, and passed 300 seeds.

**Cost.** About 6 bytes for each vanished copy, until its server is retired. In the two inexact cases, any segment of that table with no confirmed copy delays the server's drain. So does one that a change of over 512 segments in that table has brought.
A leader of the last release drops the names from a record that it rewrites.
