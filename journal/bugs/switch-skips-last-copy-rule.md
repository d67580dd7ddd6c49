# A large import's switch ignored what had happened since staging

**Found by** an independent, model-run test of imports and other bulk changes.

**How it showed.** While 3,000 segments were staged, their server was killed or declared down, or the table came to require another tier. The import
exited 0, and a table that had answered completely could no longer be queried.

**Cause.** The rule was applied as parts were staged. The switch asked only that some listed server be running.

**Fix.** `checkGeneration` (`ops/successors.go`) puts all that the switch brings to [the one rule](replace-gives-up-usable-copy.md), on the servers and settings of that moment.
In a generation that must be whole, each new segment succeeds all that go. In another, it succeeds the names that go, and is a `put` for its own name.

**Test.** `ops/testdata/switches.txt`.

**Cost.** The switch reads the replica lists of both generations while other changes wait. It works out what goes, by name, only if some list could not stand in for the whole table.
