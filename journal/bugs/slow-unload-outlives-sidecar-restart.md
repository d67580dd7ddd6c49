# The sidecar confirmed a copy that its engine was unloading

Found by an independent, model-run test of the sidecar.

**How it showed.** An engine took 25 s over an unload, and listed the id until it was done. Meanwhile the sidecar restarted, and the segment was
moved back. The move got 200 with no load, the other copy was unloaded, and then the old unload ended. No engine had the segment.

**Cause.** Nothing recorded that an unload had been sent. After a restart, a timeout or a broken connection, the replica still counted as held.

**Fix.** The catalog marks an id `unloading` before the request. Such an id is loaded again only after a listing has lacked it. If the reply
never came, the load also waits out the engine's minute, since a second unload can finish, and the listing lack the id, while the first is still
running. A copy that stays listed may be half deleted, or may be the last one. So it is neither confirmed nor simply unloaded: the holder has it as
released, and asks the store again, and an order for it goes by way of a spare. An error that the engine itself sent, or a connection that was never made,
shows that no unload is running, so the copy counts again at the next listing. Strays and spares are unloaded by the same code.

We did not have the sidecar repeat the unload by itself: the store's permission may be old by then.

**Tests.** `TestACopyWhoseUnloadMayBeRunningIsNeverConfirmed` and `TestACopyWhoseUnloadWasRefusedCountsOnceItIsListed`, in `internal/sidecar`.

**Cost.** One more shared sync for each unload. After an unload is cut short, that segment cannot return to that server for a minute, and then needs its `uri`.
`sidecar.db` has a new bucket, `tidemark-sidecar/marks/1`, which earlier builds ignore.

**Since then.** The minute, and the trust in an error status, were both wrong. [Aliases](../open-unloads.md) have replaced them.
