# A holder confirmed a load that had returned an error

Found by an independent, model-run test of the Go packages.

**How it showed.** A storage's `Load` ended with `errors.Join(failed, s.commit(fetched))`, where `failed` was its `client.LoadErrors`,
and the commit failed. The replica was confirmed all the same. A move to it got 200, the only copy was unloaded after the grace period,
and every query got `not_held`. Nothing reloaded it, since the holder counted it as kept.

**Cause.** `errors.AsType[LoadErrors]` finds the first match anywhere in an error's tree. The holder took that for the whole error.
It also took `Load`'s word without asking `Lookup`.

**Fix.** A replica has loaded only if every branch of the error is a `LoadErrors` that leaves it out, and `Lookup` then finds it.
When a query asks for an id that the holder counts as held and the storage lacks, package `dataserver` has the holder report it lost,
so it goes offline and is loaded again. That check runs beside the query, because the holder's lock may be held across a sync.
It skips ids that are loading: reporting those would let a lagging router spoil each reload in turn.

**Tests.** `TestOnlyALoadThatSucceededIsConfirmed` in `client`, and `TestAReplicaThatAQueryFindsGoneIsNoLongerCountedAsHeld` in `dataserver`.

**Cost.** One `Lookup` for each load.
