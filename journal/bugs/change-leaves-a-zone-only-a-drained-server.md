# A change left a required zone only a drained server

**Found by** a model that tested as a user, on real processes. The release 31564537 has it.

**How it showed.** One of a zone's two servers was drained, and a writer then took the other's replica with no `force`. Once the drained one stopped, the zone's router refused the table.

**Cause.** Draining servers were discounted over all zones together, so another zone's copy satisfied the rule. Within a zone or tier they counted in full, and so they did for a strict partition.

**Fix.** The rules on required zones and tiers, and on moving part of a partition, are also put to the fleet without its draining servers. The balancer now asks `Trade.Loss`, and not two of its parts.

**Tests.** The two `TestADrainedServerStandsInForNoOther…`, and `TestNoZoneIsLeftWithOnlyItsDrainingServer`.

**Cost.** Such a change needs `force`, or the drain undone.
