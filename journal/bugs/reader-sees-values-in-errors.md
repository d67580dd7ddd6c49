# A reader's certificate showed values from tenants' errors

**Found by** an independent, model-run tester.

**How it showed.** The gateway's `/v1/incomplete` had "Could not convert string '4111 1111 1111 1111'", for anyone with the certificate that Prometheus has.

**Cause.** The router kept each refused answer as it was sent, with the server's own words.

**Fix.** The router of a gateway with tokens keeps the reason and the missing segments, and no server's words. Slow queries' records and spans had none.

**Test.** `TestNoTenantsRowsLeaveATraceForOthers`.

**Cost.** Under tokens, `tidemark why` does not quote a failing server. The gateway's log does.
