# The audit started a member during its restore

**Found by** a whole run of the tests on a starved machine.

**How it showed.** `TestARestoreNamesEveryChangeThatItUndoes` waited two minutes for a member, and then got "connection refused".

**Cause.** The audit was meant to keep members stopped until the restore's commands had ended. But the function that took that way of killing never called it, so each kill lasted its planned 7 or 9 s. A member that starts while `restore` has its folder exits, as it should, and nothing started it again. Pausing `restore` for 7 s shows it.

**Fix.** It calls it.

**Test.** `TestAKillOutlastsItsPlanUntilItIsEnded`.
