# The newest rows told a tenant how many were hidden

**Found by** a model that tried each `LIMIT` with a token's filter. With the same rows of its own, the tenant read 2, 2, 3, 3, 4 and 4 segments alone, and 2, 2, 7, 30, 30 and 30 beside others' rows.

**Cause.** The first try of `ORDER BY ts DESC LIMIT n` took as many segments as have `n` rows, hidden ones included.

**Fix.** Under a filter the first try takes one segment. Later tries go by the tenant's own rows. To hide the count in the answer would not do, since an error in one of its older rows shows how far a try went.
A tenant whose limit spans several segments may now need one more try.

**Test.** `TestTheNewestRowsTellATenantNothingOfHowManyAreHidden`.
