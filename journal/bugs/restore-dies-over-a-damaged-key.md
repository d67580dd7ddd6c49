# A restore died over a damaged key in its own database

**Found by** an independent, model-run tester of [an earlier fix](restore-dies-over-its-own-database.md), who flipped random bits.

**How it showed.** `restore --join` ended with a Go trace, and no advice.

**Cause.** bbolt's check and etcd's index read keys in goroutines of their own, where nothing can catch a fault or a panic.

**Fix.** The command first reads each key itself, and parses those that are revisions.

**Test.** `TestADamagedDatabaseIsNamedAndBarsNoRestore`, for a garbled revision.

**Cost.** None.
