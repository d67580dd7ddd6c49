# A load that read and then failed kept a server unready for good

**Found by** a model that tested [the fix for failed loads](server-is-ready-after-a-failed-load.md), which caused it. No release has it.

**How it showed.** A restarted SQL server still failed `/readyz` after 150 s, because a file that it had missed was overwritten. A sidecar did the same.

**Cause.** A failed load stays awaited. Each retry read some data and said so, which renewed the server's minute of patience.

**Fix.** Only the first three tries in which a replica's load advances renew it. With just one, a passing fault in a long load would end the wait.

**Tests.** `TestALoadThatAdvancesAndFailsDoesNotKeepAServerCatchingUp` and `TestAServerCatchesUpThroughALongLoadThatFailedOnce`.

**Cost.** Such a server is ready a minute after the third try, even if a fourth would succeed later.
