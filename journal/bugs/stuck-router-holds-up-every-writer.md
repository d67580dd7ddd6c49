# One stuck router held up every writer without limit

**Found by** the project's own earlier runs.

**How it showed.** A router that stayed connected but applied nothing, with a blocked loop or transfers that kept failing, stopped every acknowledgement until an operator stopped it.

**Cause.** Only the writers' wait kept such a router from answering without their changes, so it could have no limit.

**Fix.** With [the lease](no-hold-after-one-way-cut.md), a router that writers pass by holds its queries. So they stop waiting for one that has for 30 s neither reached a version nor said that it is busy, or that the log or a
checkpoint is arriving. That is how they treat one that is paused. A router that is only slow is still waited for, since the promise is that it reflects the change, and not only that it is never wrong.
So is one of an earlier release, which has no lease: `TestAStuckRouterOfAnEarlierReleaseDoesNotHoldWritersForEver` in `hub` is expected to fail.

**Test.** `TestWritersWaitForASlowFollowerButNotForEverForAStuckOne` in `hub`.

**What failed.** At first a busy loop counted as stuck. That passed by a router which needs over 30 s for one delta, though writers are promised to wait for a slow CPU.
The loop's only way to block was its log, which has a queue. So a loop that is busy is working.

Then each word that it was busy started the 30 s again, so a router whose transfers kept failing held writers for ever if it was busy now and then. Busy time only stops the count,
as `TestBeingBusyNowAndThenDoesNotLetAStuckFollowerHoldWritersForEver` shows.

**Cost.** A router whose transfers fail for 30 s, or that waits so long for its turn, holds its queries while writers go on.

## A wedged loop

A loop that a bug had wedged still held writers for ever, since another goroutine said that it was busy. A member cannot tell that from a slow CPU, but the router can:
a large change yields every few hundred microseconds of work. So the router says that it is busy only within 30 s of an input or a yield. It then falls silent, writers take it for paused, and its lease holds its queries.

**Tests.** `TestWritersGoOnPastAFeedWhoseLoopIsWedged`, `TestAFollowerThatIsWedgedFallsSilent` and `TestALargeChangeShowsThatTheLoopIsWorking` in `feed`.

**Cost.** An atomic addition for each input and yield. A step that has no yield, such as decoding one delta, is waited for only 30 s.
