# Removing a member that led once refused changes in flight

**Found by** one run of the whole suite, in `TestStoreGrowsToFiveMembersAndBackWithNoFailedChange`. **It is open.**

**How it showed.** Five changes got 503 `unconfirmed`, 22 ms after `member remove` began on an added member that had led for a second. Nothing was changed, and nothing was lost.

**Likely cause, not confirmed.** Two given members had just restarted, and a server reached the leader as a stand-in for one. That link closes when the stand-in gives way, which fell at about the moment of the handover.

**Fix.** None was tried. The test is unchanged, so it can fail again.
