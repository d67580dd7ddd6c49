# The balancer ignored a preference beside a requirement

Found by an independent, model-run test of the balancer.

**How it showed.** With `require_tier=gold prefer_zone=a`, levelling moved 30 of 60 segments wholly out of zone a.

**Cause.** A table had one locality, which was either required or preferred. Routers and the store honour both.

**Fix.** It has both. Every replica meets the requirement, and a segment keeps one that meets the preference too. A preference that the requirement rules out is passed over.

**Test.** `TestAPreferenceHoldsBesideARequirement` in `internal/balance`.

**Cost.** Such a table's servers may be less level.
