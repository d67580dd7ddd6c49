# A drop beside an add left `whole_from` too early

**Found by** a model-run test of the fixes to hybrid tables. How it showed, its cause, fix and test are in [the account of that setting](whole-from-moves-boundary-unguarded.md).
