# A sidecar stayed ready when its engine restarted quickly

**Found by** an independent, model-run test of [the fix to rolling restarts](rolling-restart-of-servers-fails-queries.md). a98e576 has it too.

**How it showed.** An engine that keeps its data in memory was back in 0.1 s, and took 12 s to load. Its sidecar passed `/readyz` meanwhile, so the other replica's engine was restarted, and queries were refused.

**Cause.** Only a suspension began a new wait, and the sidecar suspends after two failed listings. A quick restart shows only as lost replicas.

**Fix.** A loss begins the wait too. It does not prolong one that is under way, so steady losses cannot keep a server unready for good.

**Test.** `TestServerCatchesUpAgainAfterItLosesAReplica`. The tester's script passes.

**Cost.** A server that loses one replica fails `/readyz` until that is online again, or for a minute. It answers meanwhile. The sidecar still takes up to a second to see the loss.
