# Each drop of a shared segment logged every table's label

**Found by** an independent, model-run test of the last-copy rule. a98e576 does not have it.

**How it showed.** With many tables, one drop of a segment that external and registered servers shared wrote 237 KB to the log. `tidemark log` also printed `up: x` for it, though that server's state had not changed.

**Cause.** One server carries the `entrusted:TABLE` labels of all tables, and a version that changes a server has its whole record. The labels [held segments' names](drop-of-a-shared-segment-blocks-every-retirement.md), so each drop changed one.

**Fix.** The names are gone, so a table's label is written once. That alone would still log all earlier labels with each new table's. So a server names at most 32 tables, and then carries `entrusted:*`, which stands for them all.
A log line leaves out a server whose record changed only in these labels.

**Tests.** `TestADropLogsNoLabelsInProportionToTheTables`, in which 1,000 drops logged 375,250 labels, and `TestEveryEntrustedTableIsProtectedHoweverManyThereAre`, in `internal/store/ops`. `TestTheLogNamesNoServerThatADropOnlyLabels` in `test/copies`.

**Cost.** Past 32 such tables, a segment of any table that is on unvouched external servers alone makes retiring a registered server need `force`.

**Other builds.** A member of 3490f6c4, which is not released, misread the label that held names. a98e576 never reads these labels, and keeps them as it does any other.
