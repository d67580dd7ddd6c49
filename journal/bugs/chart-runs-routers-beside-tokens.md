# The chart let the monitoring certificate read every tenant's rows

**Found by** an independent, model-run tester.

**How it showed.** With the chart's defaults for SQL, the reader's certificate that Prometheus is given got 401 from a gateway, and all rows from a plain router.

**Cause.** The chart ran three routers whatever else it ran, and a router asks for no token.

**Fix.** With token keys the chart runs no router, unless `router.extraArgs` has `--tables`. It refuses a count above zero without that.
A role for monitoring alone would have left every certificate already issued as it was.

**Test.** `TestNoPlainRouterFollowsTheTablesThatTokensGuard`.

**Cost.** Whoever runs another engine beside SQL must name its tables before upgrading the chart, or lose the routers.
