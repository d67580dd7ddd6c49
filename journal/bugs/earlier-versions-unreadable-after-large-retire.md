# Earlier versions got 503 after a large retire

**Found by** an independent, model-run test of the store. One change retired a server with 410,000 replicas, and declared another of the
same name. Reading any earlier version then failed with "the name belongs to server 2".

**Cause.** A large rewind goes in pages. The old server must be back on the first, since restored segments list it, and the new one must stay until
the last, since the rest still list that. In between, the two had one name.

**Fix.** Until the last page, a server that is to go takes a name that no writer can give. No reader sees a snapshot between pages.

**Test.** `TestARewindInPagesBringsBackAServerWhoseNameWasTakenAgain`. **Cost.** None.
