# Each stopping router held writers for half a second

**Found by** [the run of the whole target](../where-the-time-goes.md). While 60 routers restarted in turn, a change's median was 301 ms, against about 70 before. The balancer's copies waited too, and 2,845 queries met a full server.

**Cause.** A member cannot tell a router that has stopped from one that is dialling again, so writers waited 0.5 s for each closed session. The cause is by reading.

**Fix.** A router that has finished its last query refuses for good, and then reports that on each session. Writers already pass over a router that refuses, so members need no change.
The call that takes a router off the store's list would not do: an operator can make that for one that still answers.

**Test.** `TestAFollowerThatLeavesRefusesBeforeMembersCeaseToCountIt`.

**Gain.** None was shown: in the next run, with more routers and load, that median was 284 ms. So it was not the only cause.

**Cost.** A stop takes 20 ms more. A router that is killed still holds writers for 0.5 s.
