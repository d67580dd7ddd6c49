# An engine's second reply answered the next query

**Found by** independent, model-run tests of routers and sidecars.

**How it showed.** An engine replied 503 and then also 200. Every later query on that connection got the rows of the one before, of another table, as a complete answer with a right checksum.

**Cause.** HTTP/1.1 pairs replies with requests by their order alone, and the sidecar works out an answer's sums from its own records.

**Fix.** Each request has a token that the engine echoes. Connections are used again only while it does, and only a connection's first reply may lack it. [The decision](../sidecar.md#naming-a-replys-request) has the options.

**Tests.** `TestAnEnginesSecondReplyIsNotTakenForTheNextRequests`, `TestAnotherRequestsTokenIsRefusedOnANewConnection`.

**Cost.** An engine that does not echo gets a new connection for each request. The decision has the figures.
