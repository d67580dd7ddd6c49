# A revert brought back segments of a forgotten partition scheme

**Found by** an independent, model-run test that followed up leads from reading the code.

**How it showed.** A table went from 8 partitions to 16, its old segments were replaced, and `partition_former` was rightly cleared. Reverting the replacement brought them
back. Queries for half of all keys skipped them, and were complete. So too after a table was dropped and made again with another count.

**Cause.** A revert compared segments, and not the schemes under which they had been numbered.

**Fix.** A revert that gives a table back segments with partitions adds, in the same version, every scheme that the table had before the run to `partition_former`.
It sets that setting even if nothing is missing. That brings it under the change's `if_version`, so a writer who clears it while servers load makes the revert work it out again.
[An export](export-has-no-settings.md) carries its schemes for the same purpose.

**Tests.** `TestARevertBringsBackTheSchemeThatNumberedItsSegments` and `TestARevertBringsBackASchemeThatIsClearedWhileItLoads`.

**Cost.** Queries by key read more partitions until the setting is cleared again. A revert decodes the later versions once more, for their settings. A staged one on a
partitioned table has its switch checked against all the log since it began.
