# A recovery beside a member of 97b36fe6 never started

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** In the middle of an upgrade, `recover` exited 0, and neither founder was ever ready. The older one advised `init`.

**Cause.** That build has other rules for founding an epoch, and the command made it a founder.

**Fix.** Its report has a field that no later build's has. `recover` refuses beside it, and says to start it on this build. The older build's own `recover` cannot be changed.

**Test.** `TestARecoveryIsRefusedBesideABuildThatCannotStartIt`.

**Cost.** None.
