# A stopped merge gave an array back twice

**Found by** a model, from reading. No release had it.

**How it showed.** In a test, one buffer was lent twice, so two queries could have had each other's groups. On real processes, 1,346 clients that left did not bring out a wrong answer.

**Cause.** A merge is stopped by a panic, when its client leaves or its memory is refused. That could come after an outgrown array had gone back to package `slab`, and before the larger one was noted. The merge's end then gave it back again.

**Fix.** A merge that was stopped gives nothing back. Builds with invariants panic at a buffer that is given back twice, or whose start is written afterwards.
A stopped step could also still be reading short results in a buffer that its job reused. The job now gives that buffer up. That race was never seen, and has no test.

**Test.** `TestAMergeThatIsStoppedAnywhereGivesNoArrayBackTwice` stops a merge at each point of its reading.

**Cost.** A stopped merge's arrays are left to the collector.
