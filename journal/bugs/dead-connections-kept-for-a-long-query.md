# A router kept dead connections for as long as one query waited on them

**Found by** an independent, model-run tester.

**How it showed.** A firewall forgot one router's connections. With a 40 s query under way, that router failed every query for 40 s, and stayed ready.

**Cause.** A silent connection was given up only once its oldest request had been cancelled.

**Fix.** After 3 s of silence another is dialled. Once it opens it takes all new requests, and once more those that have no other replica.
The old one stays open while it is wanted. To close it would throw away the work of a server that was only paused, and fail every long query on one that sends no beats.

**Test.** `TestASilentConnectionIsReplacedThoughARequestStillWantsIt`, `TestAStalledRequestIsRepeatedOnceAndEitherMayAnswer`.

**Cost.** Each loop looks over its connections four times a second. A server that was paused for over 3 s may run a request twice.
