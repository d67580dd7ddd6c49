# An export that broke off passed for whole

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** In `tidemark export | tidemark import --prune -`, the member that served the export was killed. The export exited 1, but
its output ended on a whole line. The import dropped the rest of that table, 202 to 862 segments, which is under the shrink guard.

**Cause.** The member sent only at the ends of lines, and the command copied what came. The broken connection was the only sign of
failure, and a pipe or a file does not carry it.

**Fix.** What has been written ends within a line until the stream is whole. The member holds back the last two bytes of each piece.
The command cuts its own writes likewise, and keeps each to the 4,096 bytes that a pipe takes whole, so even killing it leaves a stump.
An import refuses a stump, and names its line.

**Tests.** `TestAStreamEndsOnAWholeLineOnlyOnceItIsWhole` and `TestAnExportThatBreaksOffCannotPassForWhole`.

**Not chosen.** A last line that marks the end would be certain. But every reader of placement lines would have to know it, and an export
cut down with `grep` could not be imported.

**What that missed.** A network or a full disk can cut at any byte, so about one file in a hundred that `curl` left ended on a whole line. So in every read of the placement,
each line of a table but its last has a space before its closing brace. An import does not prune a table whose lines all have it, even with `force`. Any JSON reader passes over the space,
the earlier release's included, and a file may still be sorted or have lines taken out. A count of lines would have refused those edits. `TestAReadThatIsCutAtAnyByteIsNotPrunedFrom` tries every cut.

**Limit.** A cut between two tables passes, and prunes nothing wrongly. A file from the earlier release, or one that went through `jq`, has no such spaces.

**Cost.** One system call for each 4 KiB that goes to standard output, and a byte a line. To prune a table's last line by deleting it, remove the space from another.

A file that was filtered with `grep` may lack a table's last line too, and looks the same. The refusal names both causes, and a command that removes the spaces: `TestAFilteredExportIsToldHowToPrune`.
