# One cold segment drew copies of its neighbours

A model-run tester found this on real processes.

**What happened.** A table had no `age_tiers`, and a writer put one of a hot partition's newest segments on a cold tier. The balancer copied its hot neighbours there: 30 replicas, in the test.

**Cause.** Copies could go to any tier that had any of the newest stretch. Idle cold servers were then the cheapest.

**Fix.** They go to the tier that has the most replicas of the newest eight segments or more, within what the table prefers or requires. A server of another tier is given no neighbours of what it has, either.

**Test.** `TestOneSegmentOnAnotherTierDrawsNoCopyOfItsNeighbours`.

**Cost.** If each segment has two replicas on one tier and one on another, its copies then went only to the first, [which was a fault](pulses-kept-their-room.md). The cold segment itself still gets copies beside its neighbours, since their queries read it too.
