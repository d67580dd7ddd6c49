# A member stayed with an etcd node that had come back empty

**Found by** an independent, model-run tester of what the store assumes about other software.

**How it showed.** One of three nodes of an external etcd returned as an empty cluster of its own. The store took no change, and advised `init` or `restore`, though the other two had everything.

**Cause.** A member left an endpoint only when a call failed.

**Fix.** The read of the claim also asks whether the log exists. An endpoint without it has failed, unless this member is yet to create the log.

**Not chosen.** Recording etcd's cluster id. A wiped member would not know it, and it changes when etcd is rightly moved.

**Test.** `TestAnEndpointThatLacksTheLogIsLeftForOneThatHasIt`.

**Cost.** None.
