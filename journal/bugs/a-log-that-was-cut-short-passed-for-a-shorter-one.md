# A log that was cut short passed for a shorter one

**Found by** an independent, model-run tester.

**How it showed.** In three ways, each with no mark. An Iceberg manifest list that was cut between two blocks lost a file. A reply for a Delta commit that had no length, and ended at a line, gave part of that commit. A listing that lacked the newest commit took the table back.

**Cause.** Neither Avro nor lines of JSON show their own end, and a listing was trusted.

**Fix.** A snapshot must have at least the files that its summary counts. Each file of a log must have its stated size. A table goes back to a lower commit only once a request for its last one has found that gone.

**Test.** `TestAManifestListWithFewerFilesThanItsSnapshotIsRefused`, `TestAFileOfALogThatEndsEarlyIsRefused`, `TestATableGoesBackOnlyIfItsLastCommitHasGone`.

**Cost.** A commit whose writer counted too many files in its summary is refused, [until the next one](a-miscounted-summary-held-a-sound-table.md). Summaries are optional, and a list with none is not checked.
