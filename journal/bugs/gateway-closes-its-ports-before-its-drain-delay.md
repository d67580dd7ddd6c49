# A gateway closed its ports before its drain delay

**Found by** an independent, model-run tester.

**How it showed.** With `--drain-delay 8s`, both SQL ports refused connections at SIGTERM, and `/readyz` never gave 503.

**Cause.** The delay was left to the router, which stops last.

**Fix.** `Gateway.Run` first fails readiness on all its ports (`Router.Drain`) and spends the delay. Meanwhile HTTP answers close their connections. The router then stops with no delay.

**Test.** `TestAGatewayAnswersThroughItsDrainDelay`.

**Cost.** During a drain, each part takes a new connection to the router.
