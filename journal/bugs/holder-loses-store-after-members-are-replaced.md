# A server with its own transport lost the store as members were replaced

**Found by** an independent, model-run test of the public packages.

**How it showed.** Two of three members were replaced at new addresses, and the third stopped. Servers built on `client.Holder` were marked down for good, beside a working quorum.

**Cause.** Package `dataserver` followed the members, and the holder itself did not.

**Fix.** The holder does, in that package's place, from its first link on. Before that no member could answer, and the requests broke the limit on dials to a store that is down.

**Test.** `TestAHolderFollowsAMemberThatIsReplaced`.

**Cost.** Every holder keeps one request open with a member.
