# An import undid a corrected range

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** While an import moved a segment, a writer gave it a later `end` and a new `uri`, with the same `content`. The import put the old ones back and
reported nothing kept. Queries for the corrected range were complete without the segment.

**Cause.** For an import, `Job.subjectOf` took every edit that kept the segment's id for a move. Only reverts also compared the description.

**Fix.** The import's own case is gone. To any job, an edit is a move only if the id and the description are both the same.

**Test.** `TestAnImportKeepsARangeThatAWriterCorrectsWhileItRuns`.

**Cost.** An import remembers each segment that writers move while it runs, as a revert does.
