# A draining server lost its joined tables first

Found by a model-run test of a report against Druid (druid#7383).

**How it showed.** One SQL server drained slowly, and another stopped. A sum of a large table was complete, and a join of it to a small one was refused.

**Cause.** A table with `replicas=all` belonged on no draining server, and needs no copying to leave one. So it went first, while the server still answered for other tables.

**Fix.** It belongs on a draining server for as long as that has any other data. The balancer also gives the server its new segments, since the store picks no draining server.

**Test.** `TestADrainingServerHasTheTablesForAllUntilItHasNoOther` in `internal/balance`.

**Left open.** Between a writer's change and the balancer's copy, the draining server lacks the new segment.
