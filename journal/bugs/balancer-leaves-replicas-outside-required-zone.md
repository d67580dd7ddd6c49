# The balancer left a replica outside a required zone, and said nothing

**Found by** an independent, model-run test.

**How it showed.** A segment was online inside and outside the zone, and switched off on a second server inside. `tidemark balance` exited 0, with the outside replica in place.

**Cause.** While a replica of the target is switched off, every surplus one stays, since the other may never have loaded. No reason was recorded for that.

**Fix.** It still stays. The balancer reports it and exits 1, and removes it once the other is switched on.

**Test.** `TestAReplicaThatStaysOutsideARequiredZoneIsReported`.

**Cost.** None.
