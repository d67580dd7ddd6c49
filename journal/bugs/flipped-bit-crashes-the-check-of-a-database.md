# A flipped bit crashes the check of a database

**Found by** a model's random runs, once.

**How it shows.** Bits have flipped in a stopped member's database, and `restore` or `recover` in that folder crashes in bbolt's check. One bit in the place of a branch page's key is enough. It is not known that the random run flipped such a bit.

**Cause.** bbolt checks in goroutines of its own, where a read outside the file is fatal. `checkDatabase` first reads the keys and values of leaves, but bbolt's interface does not give those of branches.

**Fix.** `consensus/pages.go` walks the pages from the file first. It checks all that bbolt's walk would: bounds, kinds, pages in two places, and the order of keys.

Our first version checked only the bounds of branches, and a test of every bit crashed it. bbolt ends its transaction at its first finding, while its goroutine reads on.
So [leaving the database open](recover-hangs-over-a-flipped-bit.md) had never been enough, and is deleted. A child process would have needed a hidden command in every program that embeds the check.

**Tests.** `TestAFlippedBitInABranchPageDoesNotCrashTheCheckOfADatabase`, `TestANumberThatLeadsAstrayDoesNotCrashTheCheckOfADatabase`, `TestKeysOutOfOrderDoNotCrashTheCheckOfADatabase`.
None of 20,000 files with one to three random bits flipped crashed the check.

**Cost.** The file is read once more, and we depend on bbolt's layout. Pages have no checksums, so damage that leaves a sound tree still passes this check.
