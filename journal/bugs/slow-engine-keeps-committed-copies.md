# A slow engine kept committed copies, and stood in for none

**Found by** an independent, model-run tester, in the change that [gave evidence an age](../age-of-evidence.md). It was never released.

**How it showed.** With listings of 2.2 s, growing copies stayed loaded long after their commit. With listings of 5 s, a drain got 409 for a "last usable replica" that was not the last.

**Cause.** Such an unload outlasts its leave. By then the copy's one bar had lapsed too, so the renewal needed every successor to be level at that instant, and it was asked for once.
And a sidecar stopped vouching 3 s into every listing.

**Fix.** The store notes a bar each second for a copy that has asked, from a report no older than before. Its life now starts when it is noted. A server asks for a renewal each second, for 5 s.
A late listing ends a sidecar's word only if the one before was on time. The drain's refusal names the cause, and so does the sidecar's log.

**Tests.** `TestASlowUnloadOfAGrowingCopyEndsThoughItsSuccessorLags`, `TestAnEngineThatIsAlwaysSlowStandsInUntilItsListingIsTooOld`, `TestNothingIsGivenUpForAServerThatIsOnlyListedAsRunning`.

**Cost.** If reports are slow, a bar may be twice as old as it could be. It is never from before the one at the first request.
A listing still counts for only 11 s from when it was asked for. So an engine whose listings take over 3 s may stand in only part of the time, and one that takes 11 s never does.
