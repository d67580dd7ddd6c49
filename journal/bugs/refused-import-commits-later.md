# A refused import committed later

**Found by** an independent, model-run test that followed up leads from reading the code.

**How it showed.** A small import, or a revert, ran on a follower whose connection to the leader stalled. A second attempt, on a new connection, was refused for want of
`force`, and the command said so. The first attempt then arrived, on a head that suited it, and replaced a segment's content.

**Cause.** `Job.send` sent a change again after `unavailable`, forgot that outcome, and reported the next refusal as final. A large job's switch took the same path.

**Fix.** After `unavailable`, a refusal is reported as `unavailable` too: the change may or may not have been made. There are two exceptions. `changed` holds for every attempt,
since all have the same `if_version` and stage. And a late attempt that only stages shows nothing.

**Test.** `TestARefusalAfterAnUnansweredAttemptLeavesTheOutcomeOpen`, for a change and for a switch.

**Not chosen.** Numbering a job's attempts would let the sequencer fence them, and give a firm refusal. But the number is part of the request id, which the log records as
the caller gave it, and a 503 leaves no fence.

**Cost.** A job that is refused just after an election may report an open outcome where nothing can commit.
