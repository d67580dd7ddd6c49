# Idle PostgreSQL connections cut a gateway off its own router

**Found by** an independent, model-run tester.

**How it showed.** With 740 idle connections and 1,024 descriptors, every statement and probe failed.

**Cause.** Sessions never give way, and took all the descriptors that clients may have. The gateway reaches its router as one more client.

**Fix.** Sessions stop short of the reserve by half its size (`httpx.AdmitLasting`), and further ones get 53300. Idle HTTP connections give way first.

**Test.** `TestIdleConnectionsLeaveAGatewayRoomToWork`.

**Cost.** An eighth of the descriptors, at most 2,048, are not for sessions. Statements under way take about six each from that room, and past it they are still refused with `not_ready`. A pipe to the router would end that, but its event loops take only TCP sockets.
