# Removing a member that led once refused changes in flight

**Found by** one run of the whole suite, in `TestStoreGrowsToFiveMembersAndBackWithNoFailedChange`.

**How it showed.** Five changes got 503 `unconfirmed`, 22 ms after `member remove` began on an added member that had led for a second. Nothing was changed, and nothing was lost.

**Likely cause.** Two given members had just restarted, and the servers reached the leader as a stand-in for one. That link closes when the stand-in gives way.
A change waits for a server whose link has closed. But if the link closed between the confirmation and the commit, the confirmation no longer counted, and the change was refused at once.

The failure itself did not recur, in 7 runs of the test and 16 of a variant. A relay that closed a server's link every 300 ms gave the same refusal, in bursts: 32 in 42 breaks.
The first guess, a race with the end of the leader's term, did not hold up in reading: a group that fails takes its refusals with it.

**Fix.** A change that is about to be refused asks whether any of its servers has lost its session since the wait. If so, it orders its loads and waits once more. The relay then gave no refusal in 83 breaks and 51,839 changes.
A first fix asked whether the server was between sessions at that moment, and left 1 in 45 breaks, probably because it was back by then.

**Tests.** `TestAChangeWaitsOnceForAServerWhoseLinkClosedAfterItConfirmed` and `TestATicketIsInterruptedOnlyWhileItsServerMayComeBack`.

**Cost.** Such a change can wait for `--confirm-timeout` twice.
