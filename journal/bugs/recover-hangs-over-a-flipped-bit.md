# `recover` and `restore` hung over a flipped bit

**Found by** an independent, model-run test.

**How it showed.** In 2 of 387 runs with flipped bits in a stopped member's database, the command had not ended after 45 s. A repeat with random bits found one hang, and two crashes.

**Cause.** The bit was in another member's id. etcd could not remove that voter from the copy, so it never led. One crash came when the command closed a database that bbolt's failed check was still reading, and one from a value that ran past the file's end.

**Fix.** A member whose id differs from its key is damage. Whatever else keeps the copy from leading ends the command after 30 s without progress. A copy that fails the check is left open, and every value is read before etcd starts.

**Test.** `TestADamagedDatabaseIsNamedAndBarsNoRestore` has the flipped id. `TestARecoveryWaitsForItsCopyOnlyWhileThatMakesProgress` has the 30 s. The crashes have [tests of their own](flipped-bit-crashes-the-check-of-a-database.md), which showed that leaving the copy open was not enough.

**Cost.** None.
