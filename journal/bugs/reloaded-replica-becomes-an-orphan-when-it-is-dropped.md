# A replica that was loaded again became an orphan when it was dropped

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** A sidecar met a restored store while it could not see a copy. The segment was later put on that server again, and then dropped. The copy was never unloaded, and the drain was refused.

**Cause.** A copy that is away at a restore counts as an orphan until the store adopts it, and the store adopts only what the server has offered. The server offered its orphans once a session, and could describe only those that its storage had then.

**Fix.** The server also offers an orphan when it is found or loaded. The store's rule is the same: it adopts one only once a version shows it. A new session already made this same offer.

**Not chosen.** Ending the claim at the load. A change that then fails, or a stage that is given up, would have a forgotten segment's only copy unloaded.

**Test.** `TestAnOrphanThatIsLoadedAgainIsAnOrdinaryReplicaOnceItIsShown`.

**Cost.** A few map lookups for each load, and one message for a batch that has an orphan. Not timed.

**Limit.** The offer follows the confirmation. A drop that commits between the two still leaves an orphan, which an operator can release.
