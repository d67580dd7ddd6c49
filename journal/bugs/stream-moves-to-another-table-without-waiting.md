# A stream moves to another table without waiting

**Found by** the model that fixed [the loss of such a stream's old copy](stream-in-another-table-counts-as-caught-up.md).

**How it shows.** One change drops a growing segment, and adds its stream to another table. It does not wait for the new replica to read as far as the old one, so answers can lack rows until then. The old copy is kept.

**Cause.** A change waits for a stream's successor only within a table.

**Not fixed.** Its loads in other tables could be given the same goal. That was not tried.

**Test.** `TestAChangeThatMovesAStreamToAnotherTableWaitsForIt`, which is expected to fail.
