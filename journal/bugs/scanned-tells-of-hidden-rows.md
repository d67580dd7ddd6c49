# `scanned` told a tenant of hidden rows

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** A tenant's `SELECT max(ts)` lost its `"scanned":true` once another tenant's row in the same table had the time `infinity`.

**Cause.** The scan declines a segment for any value that it cannot hold, before any filter applies.

**Fix.** A reply to a token with a filter never has `scanned`. Such a token already got no skipping by bounds, so its `ruled_out` goes only by files' times, which `segments` shows too.

**Test.** `TestAReplyDoesNotTellATenantThatAHiddenRowKeptTheScanAway`.

**Cost.** None. The time that an answer takes still differs between the engines, as [the manual](../../docs/sql-tenants.md) says of all timing.
