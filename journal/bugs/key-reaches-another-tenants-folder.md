# A condition on the key reached another tenant's folder

**Found by** an independent, model-run tester.

**How it showed.** With `WHERE tenant = 'globex'`, acme got no row, but `segments` was 3 for a customer and 0 for any other name. About 70 statements gave globex's first and last time.

**Cause.** A statement's keys replaced the token's.

**Fix.** Only the keys that both have are read. If there are none, the token's own are, since to a router no keys means all.

**Test.** `TestNoTenantsRowsLeaveATraceForOthers`.

**Cost.** A statement for a key that its token hides reads the tenant's own files, and finds nothing.
