# A refilled live half hid the last day

**Found by** a model-run test of the fixes to hybrid tables. How it showed, its cause, fix and test are in [the account of `whole_from`](whole-from-moves-boundary-unguarded.md#the-next-test-of-this-fix).
