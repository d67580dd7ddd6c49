# After an election, a laggard stood in for a down server's further copy

**Found by** an independent, model-run test of every promise, under faults.

**How it showed.** s1's consumer stalled, s0 read on and died, and the store's leader restarted. A commit on s1 then got 200. s0 returned and unloaded the only
copy of about 700 rows. `retire_server` passed s0 in the same way.

**Cause.** A stand-in must reach a *goal*: the progress of what it replaces. Progress is only in the sequencer's memory, so the new one read s0's as 0. The goal also
left out copies that were offline or no longer listed.

**Fix.** `furthestCopy` (`roster/chase.go`) takes every server that lists or reports the segment. One that is not being heard counts as having read up to
the moment when the change began. The goal is set at once, and no longer waits for reports.

**Test.** `TestALaggardStandsInForNoCopyThatMayBeFurther`.

**Not chosen.** Counting a silent server at its last report, or at the start of the term, costs less. But an engine reads on when its sidecar dies or is cut off, so
neither is a bound. One case of the test shows that, with no election.

**Cost.** While a replica's server is down, a commit or move of that segment needs a consumer that reaches the present within the confirm timeout (5 s). One that is
steadily further behind, as in a backfill, gets 503 until the server returns or the writer sets `force`. A goal compares the member's clock with the servers', and reads every server's report once.
