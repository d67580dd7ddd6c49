# The chart's recovery chose a disk by its version

**Found by** two independent, model-run testers, who followed the manual.

**How it showed.** The disk with the highest version was a deposed leader's, and recovering it with `--overrule` lost an acknowledged change.
Of two disks at one version, the shorter log was recovered, and the store did not start.

**Cause.** Logs are ordered by term and index, and a dry run printed only the version. The chart stops every member, so the manual prescribed `--overrule`, which turned a wrong choice into a loss.

**Fix.** The report gives the log's epoch, term and index. A silent member needs no `--overrule` if it is in `--founders`: the epoch cannot begin without it, and it holds that back if its log is longer.
The manual now says to do that, so a wrong choice costs only time.

**Test.** `TestStoppedDisksAreOrderedByTheirLogsAndAWrongChoiceIsHeldBack`. The first tester's script follows the old manual, so it was rerun with the new steps and the same check.

**Cost.** The chart's recovered store needs all its members for its first start.
