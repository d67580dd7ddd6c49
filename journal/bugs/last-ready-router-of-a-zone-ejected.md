# The store ejected a zone's last ready router

**Found by** an independent, model-run tester.

**How it showed.** The other router of the zone was draining, so both then failed `/readyz`.

**Cause.** The leader went by the feed's word that it had a snapshot, which stays true of a router that is stopping, warming up or out.

**Fix.** Before an order, the leader asks every other router for its `/readyz`. One that does not pass within a second counts as out.

**Test.** `TestOnlyRoutersThatCanBeSparedAreEjected`.

**Cost.** An order leaves up to a second later.
