# A reset that only the leader saw left a slow router answering without a change

Its cause, fix, tests and cost are in [the account of the lease](no-hold-after-one-way-cut.md).
