# With a member down, a short stall made a slow router refuse queries for 10 s

The project's own earlier runs found it, and it failed CI now and then. `TestAnElectionHoldsNoQueryOfASlowFollowerBehindItsBacklog` makes the stall on purpose.
Its cause, fix, tests and cost are in [the account of the lease](no-hold-after-one-way-cut.md).
