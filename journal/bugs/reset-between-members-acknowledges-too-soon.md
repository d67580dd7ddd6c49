# A reset between members acknowledged a change that a slow router lacked

Its cause, fix, tests and cost are in [the account of the lease](no-hold-after-one-way-cut.md).
