# A second restore offered replaced segments as lost

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A restore within the grace period called a compaction's inputs `doubtful`. Any later restore listed them under `orphans`, and adding them counted rows twice.

**Cause.** The report took a server's orphan for a lost segment. But at a new epoch a server makes orphans of its released copies too.

**Fix.** What an earlier restore left is `doubtful`, since nothing says which kind it is.

**Test.** `TestReportNamesEveryDisagreementAndOffersOnlyLostSegmentsAsOrphans`, in `internal/store/backup`, which had asserted the mistake.

**Cost.** A segment that was really lost is under `orphans` only in the report of the restore that lost it.
