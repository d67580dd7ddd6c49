# A cover hid a stream's day that the history lacked

**Found by** an independent, model-run tester.

**How it showed.** A night's sync failed, and its cover was sent all the same: 100 rows for 200.

**Cause.** Only a live segment whose whole range was covered could belie a cover, and a growing one has no range.

**Fix.** A cover needs `force` if the history has nothing of the covered time, and any live segment meets it.

**Test.** `TestACoverHidesNoTimeOfAStreamThatTheHistoryLacks`.

**Cost.** A day with no rows looks the same. It is passed by the next day's cover, or with `force`.
