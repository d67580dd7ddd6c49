# A drain beside an often refreshed segment stopped all writers

**Found by** an independent, model-run tester.

**How it showed.** With 9,000 old copies of one segment under a lease, a drain took tens of seconds, and no change was committed meanwhile.

**Cause.** The drain read and sorted every entry of the name for each of the server's copies, on the sequencer's builder.

**Fix.** A name's replacements are summed up once. See [long chains](../long-chains.md).

**Test.** `TestAChainCostsInProportionToItsLength`.

**Cost.** Writers still wait for the drain, about 15 µs for each entry.
