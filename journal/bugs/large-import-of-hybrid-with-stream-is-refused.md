# A large import could not commit a hybrid table's growing segment

**Found by** an independent, model-run check of clients' records against the promises.

**How it showed.** An import of 7,000 history lines also sealed the live half's growing segment and added its successor. Every run staged all of it, and then failed with
`Take cannot go with Drop, Remove or Put`.

**Cause.** A switch makes a slot for a growing successor, so that its replicas can catch up. The sketch on which the boundary is checked took that slot for an edit.

**Fix.** The sketch takes no slot from a table that switches.

**Test.** `TestALargeImportCanCommitAHybridTablesGrowingSegment`.

**Cost.** None.
