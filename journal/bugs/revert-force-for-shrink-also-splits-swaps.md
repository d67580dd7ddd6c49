# The force that a shrink needed also split swaps

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A run had a mistaken add of 1,500 segments, and a compaction whose output was compacted again later. Its revert was refused as a shrink, and asked for `force`.
With that, it also brought back the compaction's inputs, whose rows then counted twice.

**Cause.** One flag stood for two consents, and the refusal spoke of only one.

**Fix.** `force` means what it does for a change. A swap is reverted in part only with `partial`, which no refusal asks for.

**Test.** `TestTheForceThatAShrinkNeedsSplitsNoSwap`. Two older tests, which split swaps on purpose, say `partial`.

**Cost.** A program that used `force` to split a swap finds it kept and named, until it sets `partial`.
