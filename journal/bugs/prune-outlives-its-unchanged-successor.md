# A prune dropped a compaction's inputs after its output had gone

**Found by** an independent, model-run tester.

**How it showed.** While a pruning import loaded, a guarded writer dropped a segment that the file had unchanged, and that held the pruned ones' rows. Both passed: 0 rows for 30.

**Cause.** An import rested on none of its unchanged lines.

**Fix.** It ends as out of date if a guarded rebuild takes a segment from the time in which it takes data itself. To rest on every unchanged line would stop each long import beside retention. An unguarded drop ends the same in either order.

**Test.** `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder`.

**Cost.** A large import tries its switch again if a guarded rebuild commits just before it.
