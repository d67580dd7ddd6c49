# One odd file kept `up` from resuming, or took a hybrid table away

**Found by** an independent, model-run tester.

**How it showed.** After a file came whose time had a zone, `up` exited at its next start. A file with nanoseconds in a history, or `columns` without `--time`, made every statement on the hybrid table fail.

**Cause.** `up` took any failure of bounds for a mistake in its flags. Only readers compared the halves' times.

**Fix.** Flags are blamed only if they differ from what the table has. A pass and `columns` refuse a description under which a readable hybrid table would not be.

**Tests.** `TestOneCommandServesAFolderFollowsItAndResumes`, `TestNoFileTakesAHybridTableAway`.

**Cost.** To change the time of both halves, the hybrid table must be dropped and joined again.
