# A stream's commit left out a restarting server

**Found by** a model that tested as a user. The release f8c79249 has it.

**How it showed.** A stream committed, naming no servers, while one of its servers restarted. Under `strict_groups`, or with no spare server, queries were refused when the next one stopped.

**Cause.** The new growing segment did not list the stopped server, [on purpose](dead-server-bars-a-lagging-streams-commits.md). So that server awaited nothing, and was ready at once.
From the second commit on it lost the sealed segments too: a strict partition's servers were read from its first segment, and a growing one sorts first.

**Fix.** The version that marks a server up also lists it on the growing segments that it was left out of. It is then not ready until it has caught up.
A strict partition's servers are read from its oldest sealed segment.

**Not chosen.** To list it while it is stopped, and record that it was never sent the order. That fact would have to outlast elections, and both the rule for commits and the ledger would have to heed it.
The newest sealed segment already records whose place was kept.

**Test.** `TestAStoppedServerKeepsItsPlaceInAStream`, on real processes, and `TestAServerThatReturnsRejoinsAStreamWhereNoOtherMakesUpForIt`.

**Cost.** A server's return reads every growing segment once. A partition with no sealed segment yet is left to the balancer.
