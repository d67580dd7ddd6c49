# Stopping the member with the longer log, as advised, started the short recovery

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A recovery was [held back](recovery-starts-beside-a-longer-log.md) for a longer log, and said to stop that member and recover it. Within 2 s of the stop, the other two founded the short epoch, and an acknowledged change was lost.

**Cause.** Who had outlived an epoch was worked out from the latest survey alone, and a stopped member outlives nothing. The same held for a restore.

**Fix.** A member of an epoch that has not begun records each member that outlives it, and says so in its report. Nobody follows or founds that epoch meanwhile. A name is
forgotten only when that member answers and no longer outlives it, or when the command is run again. A member that is still reading its disk counts for neither, since it has yet to say how long its log is.

**Test.** `TestARecoveryStaysHeldBackWhileTheLongerLogIsStopped`, in `test/member`, with a restart of the recovered member.

**Cost.** If that member is then lost for good, the operator runs the command again. One field in `member.json` and in a report.
