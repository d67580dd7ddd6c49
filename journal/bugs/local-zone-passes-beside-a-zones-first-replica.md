# The local zone could be required along with a zone's first replica

**Found by** a model that tested as a user, on real processes.

**How it showed.** One change gave one segment a replica in a new zone, and set `require_zone=local`. It passed, and that zone's router refused the table. As two changes, the second got 409.

**Cause.** The check took the table's zones from before the change.

**Fix.** It takes those from before and after, so a zone also counts that gains a replica, a segment or a relabelled server.

**Test.** `TestAZoneThatGainsItsFirstReplicaCountsInTheSameChange`.

**Cost.** None.
