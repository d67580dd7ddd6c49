# Refused imports held up one another, and displaced the records of others

**Found by** an independent, model-run test of [the fix that remembers refused imports](refused-import-is-not-remembered.md), which caused both.

**How it showed.** Behind five stalled uploads, an import got no 503 within 25 s. From reading, 1,000 refused files also pushed out the record of an interrupted import, whose next run could then undo writers.

**Cause.** A member read four refused files at once, since each might hold a line of 32 MiB. All records shared one limit.

**Fix.** A refused file waits for one of the four places only when it has a line of 64 KiB or more. The store keeps 1,000 records of files that never passed their check, apart from the 1,000 others.

**Tests.** `TestStalledUploadsDoNotHoldUpAnImportsRefusal`, `TestOnlyALongLineAsksForRoom` and `TestRefusedFilesDisplaceNoImportThatBegan`.

**Not chosen.** A deadline on the wait. A file that is not read leaves no record, so its next run could prune a writer's segment.

**Cost.** Any number of refused files with short lines are read at once, each with a buffer of 64 KiB. One with a long line still waits behind four others like it. To save a record reads up to 2,000 small values.
