# now() moved inside a transaction

**Found by** an independent, model-run tester.

**How it showed.** Under `READ COMMITTED`, `due > now()` and then `due <= now()` counted 360,100 of 360,000 rows.

**Cause.** The clock was stopped only for a transaction that names a version.

**Fix.** It is stopped for every transaction.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** A client that polls `now()` and never commits sees one time, as it does in PostgreSQL.
