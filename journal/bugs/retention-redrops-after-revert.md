# Retention dropped again what a revert had brought back

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A segment dated today by mistake made a year-old table's 15 segments due. The operator reverted the mistake and the drops. Within a second the balancer dropped all 15 again.

**Cause.** The balancer worked the cutoff out once a minute, and a revert restores the ids that it had counted. The store checked the period, but not the cutoff.

**Fix.** The balancer works the cutoff out again whenever the table has changed, and heeds it if it is earlier. The store does the same on the true head.

**Tests.** `TestRetentionKeepsWhatIsNotDueOnceTheNewestDataHasGone` and `TestRetentionDropsOnlyWhatIsDueAndSafeElsewhere`.

**Cost.** Each change that drops for retention reads the table's newest segments once.
