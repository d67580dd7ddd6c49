# A drain stood still with no word

Found by a model-run test of hybrid tables.

**How it showed.** Under a stream's commit every 0.2 s, the balancer moved nothing off a draining server for 80 s.

**Cause.** We suspected that each commit undid the balancer's change. It did not. We ran two tables of 60 segments on real stubs, both under that many commits.
The one with `replicas=2` had left the server within 1.5 s. The one with no `replicas` stayed, as such a table should, but nothing said so.

**Fix.** A watching balancer warns of a draining server that has part of such a table.

**Test.** `TestTheZoneOrTierThatQueriesGoToKeepsAReplica` in `internal/balance` has such a server, and expects the warning.
