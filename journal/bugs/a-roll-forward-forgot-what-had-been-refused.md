# A roll forward forgot what had been refused

**Found by** an independent, model-run tester, in four forms.

**How it showed.** After a restore that rolled forward from a router, the store took what it had refused before: a late file of a rebuilt day, a stream's second commit,
a partition scheme that earlier keys refute, and a stub in place of a real engine. Each gave wrong answers that were complete.

**Cause.** A router's placement has no facts, and the restore carried over only the backup's date. Each guard read a missing record as permission.

**Fix.** The restore keeps the backup's four records, and [assumes the worst](../facts-in-a-roll-forward.md) of later segments in tables that show a sign of such changes. Its report names those under `unsettled`.

**Test.** `TestARollForwardPermitsNothingThatWasRefused`, `TestARollForwardRemembersThatThereWasAnEngine`.

**Cost.** In those tables an `add` or a commit with no `if_version` may be refused until an operator sets `rebuilds_settled`.
