# An often refreshed segment stopped all unloads

**Found by** an independent, model-run tester.

**How it showed.** After 20,000 refreshes of one segment under a lease, no server unloaded any old copy, and the leader used a core.

**Cause.** Each copy read and sorted every entry of its name. A round of answers took over half a grace period, and was thrown away.

**Fix.** A name's replacements are summed up once, from the latest back. Under a name with over 64 entries, the oldest go first. See [long chains](../long-chains.md).

**Test.** `TestAChainCostsInProportionToItsLength`, `TestScalesSayWhatPlainTracingSays` and `TestADeadServersCopyOfAnOftenRefreshedNameGivesWayToHeirs`.

**Cost.** Later entries of such a name stay on record until the earlier ones go. A dead server's copy of one gives way to heirs sooner.
