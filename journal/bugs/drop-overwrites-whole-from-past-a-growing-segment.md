# A drop takes the boundary past a growing segment

**Found by** a model-run test of the fixes to hybrid tables. How it showed, its cause, what was done and its test are in [the account of `whole_from`](whole-from-moves-boundary-unguarded.md#and-the-next).
