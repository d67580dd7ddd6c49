# Stopping the server with the furthest growing replica failed queries

**Found by** an independent, model-run test.

**How it showed.** One of two replicas was offline for lag. After SIGTERM of the other's server, queries were refused for 0.2 s.

**Cause.** The server was marked down at once, and the laggard came online, as the last resort, only at the next tick.

**Fix.** The amendment that marks a server down weighs its growing segments too. If they do not all fit, a server that is leaving stays up until they have.

**Test.** `TestALaggardComesOnlineInTheVersionThatMarksTheFurthestServerDown`.

**What remains.** After a `server` op that declares it down, the laggard comes online one commit later, before the writer is answered.

**Cost.** One pass over the growing segments when such a server goes.
