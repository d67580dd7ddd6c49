# A full external etcd of an old release stopped reads too

**Found by** an independent, model-run tester, with etcd 3.4.16. Releases 3.4.23 and 3.7.5 were right.

**How it showed.** Once etcd was past its quota, routers went stale, the placement got 503, and a restarted router never became ready. The manual says that routers stay fresh.

**Cause.** The log reads several keys at one revision in a transaction, and that etcd refuses every transaction while it is full.

**Fix.** A read that is refused for lack of space gets its keys in turn, each at the revision of the first. Refusing old releases would have stopped stores that work.

**Test.** `TestAFullEtcdThatRefusesEveryTransactionIsStillReadAtOneRevision`.

**Cost.** A few more requests for each read, only in that state.
