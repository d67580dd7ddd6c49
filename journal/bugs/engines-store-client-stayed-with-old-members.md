# An engine's client of the store stayed with members that had been replaced

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** After all three members had moved, a Go server had followed them, but each commit through `Server.Store` dialled an old address.

**Cause.** Only the holder's own HTTP client followed the members.

**Fix.** The server has one such client, which the holder, `Server.Store` and the sidecar share.

**Tests.** `TestAnEnginesClientOfTheStoreFollowsAMemberThatIsReplaced`.

**Cost.** None.
