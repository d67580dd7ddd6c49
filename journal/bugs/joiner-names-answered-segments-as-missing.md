# A query that shared a run named answered segments as missing

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. With one of four segments on a
stuck server, it said that all four had timed out.

**Cause.** A joiner with a shorter timeout than its run's ended by a run of its own with no time, which names everything. One with an equal timeout
tried again in the few milliseconds that it had left, and reported that try, since only a `partial` first answer was kept.

**Fix.** At its timeout a joiner asks the leader's loop what the run lacks, and answers with that. If the run has all its replies, the joiner waits
for the merge, as it would have alone. An `incomplete` first answer is kept too, and is given if the second try runs out of time and lacks more.

**Test.** `TestAJoinerNamesOnlyTheSegmentsThatWentUnanswered` in `test/router`, with both timeouts.

**Cost.** Two messages between loops for a joiner that times out.
