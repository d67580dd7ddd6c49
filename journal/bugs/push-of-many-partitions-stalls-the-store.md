# A push of many partitions stalled the store

**Found by** an independent, model-run test of hybrid tables. One day's push of 1,024 partitions, beside 30,000 live segments with no partitions, made a change to another table wait for 32 s.

**Cause.** The search for outages read and sorted the live segments once for each pushed partition. Five other shapes of change also took the product of two counts:
the same push to halves that are partitioned alike, a push over a quiet day, a compaction that merges partitions, one that makes them, and a commit in each partition.

**Fix.** The live segments are read once. `filled` keeps each partition's runs apart from those of segments with no partition, and searches both. The history segments that meet one outage have their rows counted together.

**Test.** `TestTheWorkOfJudgingAChangeGrowsNoFasterThanItsSegments` compares the bytes allocated at two sizes. Before the fix, 8 times the segments took 60 to 112 times the memory.

**What remains,** from reading the code, and not measured. Work is still the product of two counts where many partitions each span many separate segments that have no partition:
in a compaction from the former to the latter, in the drop of each partition's growing segment, and in the search for gaps in a history that has both kinds.
