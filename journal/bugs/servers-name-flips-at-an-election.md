# A server's name goes to its twin at an election

**Found by** an independent, model-run tester.

**How it shows.** A second process has a server's name, and the first was once cut off from a follower for some seconds. When that member leads, the second takes the name.

**Cause.** Each member judges a name by its own link, and not by the placement.

**Not fixed.** A member could refuse any other process while the name is listed as alive at another address. That was not tried.

**Test.** `TestAServerThatWasOnceCutOffFromAFollowerKeepsItsNameWhenThatLeads`, which is expected to fail.
