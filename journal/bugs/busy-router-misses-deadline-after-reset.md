# A reset while a router applied a large change left it answering without that change

Its cause, fix, tests and cost are in [the account of the lease](no-hold-after-one-way-cut.md).
