# A large switch hid what replaced a dropped copy's namesake

**Found by** a model, which ran the ledger's model test with 300 seeds. The suite runs 10, and 18 of the others failed.

**How it shows.** A segment is dropped while its server is down. The name is added again elsewhere, and an import replaces it among over 512 others. What the import brought is lost.
The first copy may then be unloaded, or its server retired, though it may be the last with those rows.

**Cause.** An entry finds its namesake by name. A switch or a table's drop that ends over 512 segments sums them up before any name is compared.

**Fix.** Such a version looks up the names of the table's entries, and gives each segment that it ends under one of them an entry of its own.
A range had a like gap: it took only newer ids for possible namesakes, but a revert brings back older ones.

**Tests.** `TestADroppedCopyWaitsForWhatALargeSwitchPutInItsNamesakesPlace` and `TestARangeWaitsForWhatReplacedAnOlderNamesakeThatWasBroughtBack`.
Of the 18 seeds, 123 still fails. There a revert has brought back the copy's own segment, which is confirmed, so no row is at stake: the model asks too much.

**Cost.** One lookup for each of the table's entries, in a version that scans the table anyway.
