# Short pauses hid a healed cut

**Found by** an independent, model-run test of routers.

**How it showed.** A router was paused for 1.4 s, or again and again for 1.3 s, as its cut healed. It gave complete, fresh answers without a change that had been acknowledged up to 3.4 s before.

**Cause.** A cut-off router answers with no lease, since it would have found the store. But only one pause of 1.5 s or more took that right away, and each turn of the loop renewed it.

**Fix.** The right ends 2 s after the start of the last 1.3 s in which the router ran. [The decision](../held-through-an-outage.md#a-third-tester) has the options.

**Test.** `TestNoPausesHideAHealedCut`, and `waking.txt` in the follower's scenarios.

**Cost.** A cut-off router holds queries after pauses of 0.7 s in all, and dials each member twice a second.
