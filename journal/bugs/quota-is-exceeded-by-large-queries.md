# Large queries switched a quota off

Found by an independent, model-run test of the routers. With `quota_qps=200` and payloads of 700 kB, up to 5,000 queries were answered in 6 s, and
none refused.

**Cause.** A query is metered as of its arrival, but a large one only once it has been read, and each loop has its own clock. `rate.Limiter` moves its
clock back for an earlier time, and then earns that interval's tokens again.

**Fix.** The buckets keep the latest time that they were given, under their lock, and go by that.

**Test.** `TestAQuotaHoldsWhenQueriesAreMeteredOutOfOrder` in `router`.

**Cost.** One comparison for a query under a quota.
