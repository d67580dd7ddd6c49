# One stuck router held up every writer without limit

**Found by** the project's own earlier runs.

**How it showed.** A router that stayed connected but applied nothing, with a blocked loop or transfers that kept failing, stopped every acknowledgement until an operator stopped it.

**Cause.** Only the writers' wait kept such a router from answering without their changes, so it could have no limit.

**Fix.** With [the lease](no-hold-after-one-way-cut.md), a router that writers pass by holds its queries. So they stop waiting for one that has for 30 s neither reached a version nor said that it is busy, or that the log or a
checkpoint is arriving. That is how they treat one that is paused. A router that is only slow is still waited for, since the promise is that it reflects the change, and not only that it is never wrong.
So is one of an earlier release, which has no lease.

**Test.** `TestWritersWaitForASlowFollowerButNotForEverForAStuckOne` in `hub`.

**What failed.** At first a busy loop counted as stuck. That passed by a router which needs over 30 s for one delta, though writers are promised to wait for a slow CPU.
The loop's only way to block was its log, which has a queue. So a loop that is busy is working.

Then each word that it was busy started the 30 s again, so a router whose transfers kept failing held writers for ever if it was busy now and then. Busy time only stops the count,
as `TestBeingBusyNowAndThenDoesNotLetAStuckFollowerHoldWritersForEver` shows. A loop that a bug has wedged looks like one that is slow, and holds writers until the router is stopped.

**Cost.** A router whose transfers fail for 30 s, or that waits so long for its turn, holds its queries while writers go on.
