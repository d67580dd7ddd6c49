# A server's orphan label was cleared while its engine kept the orphan

**Found by** an independent, model-run test of the last-copy rule.

**How it showed.** After a restore, a sidecar lost its folder or its catalog, or its engine listed nothing for a while. The store cleared `keeps:orphans`, and an unforced drain and retirement passed a segment's only copy.

**Cause.** The label followed what the server could see. A drain believed a running server's listing whatever the label said.

**Fix.** An orphan counts until a version shows it or an operator releases it.

- A beat counts the orphans that the storage lacks for now.
- A new `holder.json` is marked `blank`. The server never calls its count whole until the store says that its record has no label, or an operator releases its orphans.
- At a new epoch, a sidecar's strays and unlisted replicas count as orphans, unless the store orders them.
- A listing says when it may leave orphans out, and a drain of a labelled server is then refused. So it is over an unlisted copy that the server takes for kept, as while a change has ordered it.
- `keeps:epoch` says which epoch the label speaks of. Only an epoch's first term had set `unknown`, which missed a restore by an earlier release, and a server that was external or absent in the backup.

**Not chosen.** Clearing the label for an empty disk. It cannot be told from one that is not mounted.

**Tests.** `TestOrphansThatAServerCannotSeeCountUntilTheyAreReleased`, `TestACopyThatIsAwayAtTheRestoreIsAnOrphanWhenItReturns`, `TestOrphansAreUnknownAfterARestoreThatAnEarlierReleaseMade`, `TestAServerThatARestoreForgotIsNeverListedAsKeepingNoOrphans`
and `TestASidecarThatHasLostItsRecordOfAnOrphanIsNotDrained`.

**Cost.** A labelled server that loses its disk needs `DELETE /v1/holdings/orphans`, or `force`, to be drained. A new server syncs one more file, and takes one more version in a store that has been restored.

**Limit.** A server of an earlier release counts only the orphans that it can list.
