# A repeated restore did not name the segments that had no source

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The first run named a segment as `sourceless`. The second, which kept that placement, named only its table, as if the source had been found.

**Cause.** Only segments that are newer than the backup are named, and a repeat takes the earlier run's placement for its backup.

**Fix.** The seed's record keeps their ids, and a repeat names those that still have neither field.

**Not chosen.** Naming every such segment of an inexact table. Some never had a source.

**Test.** `TestARepeatedRestoreNamesTheSegmentsThatStillHaveNoSource`, in `internal/store/backup`.

**Cost.** One number for each, in the member's record until the epoch begins.
