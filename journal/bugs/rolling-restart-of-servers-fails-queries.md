# A rolling restart of servers failed queries

**Found by** an independent, model-run test of the operator's tools. a98e576 has it too.

**How it showed.** A writer added a segment on two servers while the first restarted. That one passed `/readyz` at once, the second was stopped, and queries got `no_online_replica`
until the first had loaded the segment. Under `strict_groups` it showed as `split_partition`.

**Cause.** A server was ready once the store had marked it up. That is on purpose before it has loaded what it lacks, so that it answers for the rest.

**Fix.** As it marks a server up, the store notes the replicas that it then wants of it and that are not online: those to load, growing ones that lag, and those of changes still under way.
It sends their count, and again as that falls. `/readyz` fails until the count is 0, and `/v1/status` gives it as `catching_up`. The same holds when an engine returns behind its sidecar, and after [any loss of replicas](sidecar-stays-ready-after-a-quick-restart.md).
The server's own queue of loads would not do: only the store knows whether a replica lags, or is listed online yet.

A later order is not counted. Nor, [at first](server-is-ready-after-a-failed-load.md), was a load that had failed. The server stops waiting after a minute in which the count has not fallen, which covers a hung load, a stalled stream and a store that is down.

**Tests.** `TestRollingRestartOfServersBesideAWriterFailsNoQuery`, the three `TestServerCatchesUp…` and `TestNothingKeepsAServerCatchingUpForGood`.

**Cost.** One more kind of message, which earlier releases skip and never send. A wiped server fails `/readyz` until it is refilled, though it answers meanwhile.
A single load or a lag that takes over a minute still lets the next server be stopped too early.
