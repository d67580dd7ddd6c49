# A large statement with a quotient never ended

**Found by** a model that ran `SELECT id, price / (k + 1) FROM big ORDER BY id` on a million rows in PostgreSQL's dialect. It ran until its timeout, where 300,000 rows took two seconds.

**Cause.** A worker served from a package's `init`. Go holds back calls from threads that it did not start until all packages are initialized.
So once a statement was large enough to use all cores, DuckDB's own threads waited for ever in [the division](../postgresqls-division.md).

**Fix.** The program's workers serve from `main`. A test's still serve from `init`, unless its `TestMain` calls `duck.WorkFromMain`.

**Test.** `TestAWorkerDividesOnDuckDBsOwnThreads`.
