# A router that had just joined answered without an acknowledged change

Its cause, fix, tests and cost are in [the account of the lease](no-hold-after-one-way-cut.md).
