# An interrupted import had a restore's orphans unloaded

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a restore, an import of 9,001 lost segments was interrupted. When the store gave up what was staged, the server unloaded 7,560 only copies.

**Cause.** The roster told a server that an orphan was *adopted* as soon as any table listed it, a staged one too. The end of the stage was then an ordinary release.

**Fix.** An orphan is adopted only when a shown table lists it (`roster/adopt.go`). A switch names no segments, so after one the roster looks up every orphan, outside its lock.
It does the same when a server names its orphans, which mends an adoption that was lost between sessions.

**Test.** `TestAnOrphanThatIsOnlyStagedStaysAnOrphan`, for a stage that is given up and one that is switched in.

**Cost.** One look-up for each orphan, at each switch. A segment that is dropped in the moment after its switch stays an orphan, until an operator releases it.
