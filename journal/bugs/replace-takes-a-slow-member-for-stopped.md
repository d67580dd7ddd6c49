# `member replace` took a running member for stopped

**Found by** the project's own earlier runs, on a loaded machine: a running member's seat was given away when its report was over 1 s late.

**Cause.** The check used the survey that waiting members repeat many times a second, whose deadline is short because it is asked again.

**Fix.** The command asks that one member, and waits 10 s. A stopped process is known at once by its closed port.

No wait can tell a dead machine from one that is cut off for longer, and replacing a dead machine is what the command is for. So that case must stay
safe, and `TestReplacingAMemberThatRunsOutOfReachLosesNothing` shows that it is.

**Test.** `TestAMemberWhoseReportIsLateIsNotTakenForStopped`. **Cost.** Replacing a machine that drops packets takes 10 s, not 1.
