# The balancer took a segment to another tier while a server restarted

Found by an independent, model-run test of the balancer.

**How it showed.** A segment was added during a 4 s restart of one of its tier's two servers. The balancer at once copied it to another tenant's tier, for good.
The store then put 14 of the table's next 20 segments there.

**Cause.** Only servers that were up could be chosen, so the tier seemed to have no other. A segment's tiers are read from its own listing, so nothing undid the choice.

**Fix.** A server that has been down for less than `--lost-after` is chosen over one that would cost the segment its tier or its locality. The segment then waits for it,
and the balancer's status names it. It is not waited for to spread zones, since a later step mends that.

**Tests.** `TestASegmentWaitsForAServerOfItsTierUntilThatIsLost` and `TestASegmentWaitsForNoServerWhileItsTierHasAnother` in `internal/balance`.

**Cost.** Such a segment stays short for up to `--lost-after`, as one does that is listed on that server.
