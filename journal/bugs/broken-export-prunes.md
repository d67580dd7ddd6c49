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

**Limit.** A network or a full disk can cut at any byte, so by chance at a line's end. `tidemark export` is proof against the first, and with
`--out` against both. With `curl`, the exit status is the proof.

**Cost.** One system call for each 4 KiB that goes to standard output.
