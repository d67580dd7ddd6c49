# A large import beside a drain asked for force

An independent, model-run test of imports found it. The file named no servers, and the balancer was emptying a draining one. The import stopped with "would be confirmed only on servers that are draining".

**Cause.** [The import names the servers of such lines itself](large-import-is-starved-by-moves-while-staging.md), as it packs a part. If a segment moved before the part was committed, its line was judged as a move back.

**Fix.** A part that is refused with those servers is sent once more as the file has it, and the sequencer gives it the servers of the head. `TestALargeImportFollowsASegmentOffADrainingServer` shows it.
The rule also covers a server that has since stopped or been retired, though no test shows that. Naming the servers afresh before each send would not do, since the move may come while loads are awaited.

**Cost.** A part that really cannot load waits twice as long for its refusal. Steady moves can still overtake the second attempt.
