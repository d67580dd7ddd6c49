# A dedup table whose servers partly overlapped was never answered

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** Three segments of one stream were on A and C, B and D, and A and B. The import passed, and no server had the whole partition.

**Cause.** A segment left its partition only if it shared no server with the stream's newest.

**Fix.** It leaves if it lacks any of them, so each of those servers has all that stays.

**Tests.** `TestADedupTablesPartitionIsWholeOnItsNewestServers`.

**Cost.** More segments match every key, as during a rebalance.
