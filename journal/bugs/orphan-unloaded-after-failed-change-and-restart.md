# An orphan was unloaded after a failed change and a restart

Found by an independent, model-run test of the operator's tools.

**How it showed.** After a restore, one change added two orphans again. One's server was paused, so the change waited and failed.
The other's server restarted meanwhile, and after the grace period it unloaded its orphan, the only copy of an acknowledged segment.

**Cause.** A load order moves an orphan to the ledger's `claimed` set until the store says that it is listed. `holder.json` had only the
unclaimed ones, so after a restart the replica was an ordinary one, which the store releases.

**Fix.** An orphan stays one on disk until the store adopts it or an operator releases it. Two more ways to forget one are closed with it:
an orphan that the storage reports lost stays in the file, in case it returns, and so does a replica that was missing while a restored
store first compared the server with its listing. The holder names claimed orphans to each new session too, so that an adoption that was
missed can be repeated.

**Tests.** `TestAnOrphanStaysOneOnDiskUntilAChangeListsIt` and `TestAnOrphanThatIsLostForAWhileIsStillOneAfterARestart`, in `client`.

**Cost.** The ids of orphans that are lost for good stay in `holder.json` until the orphans are released. The file's format is the same.
