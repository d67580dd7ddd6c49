# An import that had been refused undid writers when it was run again

**Found by** an independent, model-run test of imports beside restarts.

**How it showed.** `import --prune` got 503 because a line's server was restarting. A writer added a segment, and the server came back. The second run
exited 0 and dropped that segment.

**Cause.** [The record of an open import](import-run-again-undoes-writers.md) was written only once the whole file had passed its check. A refusal by the check left none.
Nor did a 503 from before the check: `busy` beside another import, or `unavailable` in an election.

**Fix.** A member records every run whose whole file it gets, unless it is a dry run. After a line that the store refuses, the check goes on to the end, for the file's hash alone.
A member that is busy, or cannot prove its head, also reads the file before it says so. It records the version that it had when the request came, which can only be too old,
and so errs towards refusing. The record is written even if the caller has hung up.

**Tests.** `TestAnImportThatWasRefusedForAStoppedServerUndoesNoWriterWhenItIsRunAgain`, `TestAnImportThatWasRefusedForAnUnknownServerUndoesNoWriterWhenItIsRunAgain` and
`TestAnImportThatMetABusyMemberUndoesNoWriterWhenItIsRunAgain`. The election takes the busy member's path, and has no test of its own.

**Cost.** A refusal comes only after the whole upload, unless a line cannot be parsed. A member with no quorum takes 10 s more to refuse an import. Up to four refused files [with long lines](refused-imports-crowd-out-others.md) are read at once, and others wait.
A file that was refused long ago needs `force`, if writers have since changed what it sets or the log no longer reaches back.

## Still open

A first run leaves no record if its upload breaks off, if it reaches no member, or if there is no quorum for 10 s after its upload. The same goes for an import of Pinot's files that
stops before it sends its segments. `TestAnImportWhoseUploadBrokeOffUndoesNoWriterWhenItIsRunAgain` shows the first of these, and is expected to fail.

**The store cannot fix it.** Take two histories. In one, a run reaches no member, a writer adds a segment, and the file is run again. In the other, the writer adds
the segment, and the file is run for the first time. The store gets the same requests in both. It must refuse in the first, and prune in the second. So the knowledge has to come from the caller.

| Way | Why not |
| --- | --- |
| Record a broken upload by its first bytes | Two exports of one table begin alike, so the fresh file that the refusal asks for would be refused too. It does nothing for a run that reached no member. |
| The caller sends the version of its first run | A caller that reached no member has none. Each `tidemark import` is a new process, often in a new container, with nowhere to keep one. |
| The file names the version that it was made from, and `prune` requires that | This would work, and would guard a first run too. But Pinot's files and the earlier release's have no such version, so every existing `prune` would be refused. An older export is also meant to undo writers. |

**Replaced** by [a base in every import](../bases.md).
