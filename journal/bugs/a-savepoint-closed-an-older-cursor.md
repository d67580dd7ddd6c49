# An error in a savepoint closed older cursors

**Found by** an independent, model-run tester.

**How it showed.** A loop over a cursor, with a nested transaction that failed, got 4 of 10 rows and then `34000`.

**Cause.** Any error dropped every open answer.

**Fix.** A savepoint notes how many portals had been opened. An error and `ROLLBACK TO` end only later ones.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** An older cursor keeps its rows while the transaction is failed.
