# A second restore brought back a uri that the first had undone

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A bad `uri` was undone by `restore --no-roll-forward`, and a writer then changed another. A second restore of the same backup gave the bad one back.

**Cause.** A router's trail runs on through a restore. It was read whole or not at all, and whole if neither added up.

**Fix.** A restore may have undone the end of any epoch but the last, and no router knows how much. Epochs are told apart by the leap in versions. For a table that does not add up,
the restore tries each point at which earlier epochs may have been cut short, up to 128 ways from each end, and takes the one that gives the router's digest.
If none does, no step of an earlier epoch replaces a source that the backup has. The report's advice, to put again what was changed since the backup, is then enough.

**Not chosen.** Trying only the last epoch's steps. That misses a first restore from a newer backup.

**Test.** `TestARestoreBringsBackNoURIThatAnEarlierOneUndid`, in `internal/store/backup`.

**Cost.** Each try reads [the segments that have steps](restore-searches-for-minutes-and-ignores-signals.md). A table that stayed inexact lost a change of `uri` from before an earlier restore, even one that was kept, [until the trail had sums](inexact-table-loses-uris-from-before-a-lossless-recovery.md).
