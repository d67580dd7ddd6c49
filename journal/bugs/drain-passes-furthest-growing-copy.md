# Drain and retire passed a growing segment's furthest copy unless it was online

**Found by** an independent, model-run test of every promise, under faults.

**How it showed.** A growing segment moved from s0 to s1, whose consumer then stalled. s0 rightly kept its copy, and was 12 s ahead, yet it was drained and retired. The same
happened if a writer had set s0's replica offline.

**Cause.** Only online replicas had to be matched in progress. For the others, a confirmed copy elsewhere was enough.

**Fix.** `drainGrowing` takes every growing segment that the server lists or reports, for a retirement too, and waits for a stand-in to reach its goal; see [how a goal is set](election-lets-laggard-replace-furthest-copy.md).
A server that has reported nothing in this term may have any of them. It is passed only if each has a replica that has read past the term's start.

**Tests.** `ops/testdata/standing_in.txt`; `TestALaggardStandsInForNoCopyThatMayBeFurther`; `TestWhatAnUnheardServerKeepsMattersUntilAReplicaHasReadPastTheElection`.

**Not chosen.** Having every growing segment confirmed again, for an unheard server. Each commit meanwhile would bring a new one, and a busy store would never finish.

**Cost.** A stream that has been stalled since before an election blocks the unforced retirement of any server that has been stopped as long.
