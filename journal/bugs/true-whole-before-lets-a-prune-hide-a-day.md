# A true --history-whole-before let a prune hide a day

**Found by** an independent, model-run tester.

**How it showed.** An import dropped the history's last day, and gave the earlier time. The boundary stayed: 107 rows for 157.

**Cause.** The import sent a cover up to the old boundary, which its caller had not said, and any cover switched the check of withdrawals off.

**Fix.** An import needs `force` to take history from between its stated time and the boundary. And no cover excuses dropping whole segments from the history's end while the live half may have their time.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse` and `TestACoverHidesNoTimeOfAStreamThatTheHistoryLacks`.

**Cost.** To delete a history's last covered day takes [`shrink`](deleted-last-file-stops-a-historys-sync.md).
