# Retention trusted a history that no running server had

**Found by** an independent, model-run test of imports and the balancer.

**How it showed.** The history's only server lost its disk, or had never loaded it. Retention dropped seven live days, and no server had those rows afterwards.

**Cause.** `AwaitsHistory` asked only whether a history segment was listed.

**Fix.** Every history segment at the live one's time must be readable, from a copy that the last-copy rule lets stand in for it.

**Test.** `TestRetentionDropsOnlyWhatIsDueAndSafeElsewhere`.

**Cost.** The live table grows while any history segment of that time is unavailable. A live table on registered servers does not expire into a history that is only on external ones.
