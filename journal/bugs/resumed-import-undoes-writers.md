# A resumed import undid what writers had done while it ran

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** A large import was staging when a writer added one segment and compacted two. The import was interrupted, and run again as
its own error advised. With `--prune` it dropped both of the writer's segments. Without, the compaction's inputs returned beside its output.

**Cause.** The second run took over the first one's stage, but compared the file with the head, and gave way only to what came after that.

**Fix.** An import's name holds the version that it compared its file with, and its stages already bear its name. A run that finds a stage for the
same file and options takes that name. It rewinds to that version, compares the file with it, and gives way to everything since. So it does what the
first run would have done. Which stage is the file's is known only at its last line, so while any import has a stage, a file is saved and read twice.

If the log no longer reaches that version, or an earlier release made the stage, the run is refused until the stage is discarded.

**Tests.** `TestAResumedImportKeepsWhatWritersDidSinceItFirstBegan` and `TestAnImportDoesNotResumeWhereWhatWritersDidIsUnknown`. In the case that first
showed it, the writer compacts segments that the file replaces. Both runs then stop, as [any overtaken swap does](prune-beside-compaction-doubles.md).

**Not chosen.**

- Comparing with the head, and leaving out what writers have changed since the first run. That cannot see a drop which the first run wanted and a
  compaction has since made needless, so it commits half a swap.
- A new note on the stage. A leader of the earlier release would not write it, but it does write the name.
- Holding the log for as long as a stage lasts. Fifty million staged lines would stay in every member's memory and in etcd.

**Cost.** An import that has staged more than the log holds, about 2.5 million segments by default, cannot resume. It starts afresh after five minutes.
Beside another import's stage, a file needs scratch space of its own size.

A run that finds no stage has [an account of its own](import-run-again-undoes-writers.md).

**Replaced** by [a base in every import](../bases.md).
