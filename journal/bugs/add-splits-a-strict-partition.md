# An add could split a strict partition

**Found by** the project's own earlier runs.

**How it showed.** Under `strict_groups`, a new segment on a server that lacked the rest of its partition got 200. Every query of that partition was then refused.
A late load did the same to a writer that had named the right servers.

**Cause.** Only partitions that gave up a copy were checked. That was a choice, so as not to hold up ingestion, but a large import was refused for the same mistake,
and a writer learnt of it only from other people's queries.

**Fix.** A partition that is added to is judged like any other: 409, or 503 if only a load is late. One that could not be read anyway takes new segments as before.

**Tests.** `ops/testdata/strict_additions.txt`; `TestAVerdictDoesNotOutliveAChangeThatItDoesNotName`, for two additions at once.

**Cost.** An add to a strict table reads its partition's holders, and is worked out again in the queue if any segment has changed meanwhile.
