# Steady compaction grew the ledger without end

**Found by** an independent, model-run tester.

**How it showed.** At 8,000 replacements a second, a store of 2,000 segments kept nearly every entry, and its member passed 4 GiB in two minutes.

**Cause.** Each revision rested four times as long as it had taken, so the next had more to read. Copies that went out of order also made each list of successors take in most of the later ones.

**Fix.** While entries are ending, the rest is a thirtieth of the grace period at most. A revision amends only the lists that a remaining entry can lead to, within a budget. See [long chains](../long-chains.md).

**Test.** `TestRevisionsKeepUpWithSteadyWriters` and `TestAChainCostsInProportionToItsLength`.

**Cost.** Revisions can take most of a core during a burst. At over 20,000 a second the ledger still grows, since nothing slows writers.
