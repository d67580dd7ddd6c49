# A sidecar's spare of a committed growing segment was never unloaded

**Found by** an independent, model-run test of the fixes to the sidecar.

**How it showed.** A sidecar lost its folder and made a spare of a growing segment. The stream committed while the spare caught up. The spare and the first copy stayed in the engine, and read the stream for good.

**Cause.** [Waiting for a spare to catch up](sidecar-unloads-only-growing-copy.md) made a handover span many failed loads. Nothing recorded it meanwhile, and the holder forgets a load that is no longer wanted.

**Fix.** The catalog records each spare before its load. While the engine lists it, the holder is shown the segment as one that it can release but not confirm. So the store
decides when it may go, as for any copy, and the unload takes both ids.

**Not chosen.** Unloading the spare as soon as its load is given up could destroy the last copy. Showing it to the holder under its own id could make it an orphan, and so a segment's id.

**Test.** `TestASpareThatIsNoLongerWantedCanBeUnloaded`.

**Ids from earlier releases.** At first an id below 2^40 was not shown, since queries could then reach another store's data under it, and so both copies stayed. It is shown like any other, and the sidecar
answers that it is missing without asking the engine. That costs each request one read lock. `TestASpareOfAnIDFromAnEarlierReleaseCanBeUnloaded` shows it.

**Cost.** Two more shared syncs for each batch that is loaded by way of spares. `sidecar.db` has one more bucket, which earlier builds ignore.
