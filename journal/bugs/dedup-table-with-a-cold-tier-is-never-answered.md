# A dedup table with a cold tier was never answered

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** Every replica was online, and queries got `split_partition`.

**Cause.** `strict_groups` needs a server with a whole partition. Pinot's strict routing ties together only segments that have the same
servers, and it lets a dedup table's older segments move to another tier. The cases were built from Pinot's source at 210c295. No Pinot was
run.

**Fix.** A dedup table's segment that shares no server with its stream's newest gets no partition, and so is read on any replica. A table
with upserts is left as it was, since its rows replace each other at query time.

**Tests.** `TestADedupTablesColdSegmentsAreNotTiedToItsStream`.

**Not chosen.** Dropping the policy for dedup. Replicas drop duplicates each by itself, and Pinot requires strict routing for it.

**Cost.** Cold segments match every key.
