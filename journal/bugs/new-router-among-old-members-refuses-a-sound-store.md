# A new router that had followed old members refused a sound store

**Found by** an independent, model-run test of the feed. No release has it.

**How it showed.** In an upgrade, a new router followed members of a98e576. When it returned after a trim, it took nothing from the store, and said that nothing showed that the store had its version.

**Cause.** [A floor that neither mark nor print reaches is refused](router-caught-up-without-a-quorum-follows-another-history.md), since every batch brings a mark. An old member's batches bring none, while a new leader already records stints.

**Fix.** While some member's proofs are an earlier release's, a floor that is past its mark is flagged as one from a checkpoint is. It is then refused only if a hash, a print or its mark differs. The next mark from upgraded members clears the flag.

**Considered.** Any batch with no mark could set the flag. But a new member that has had no quorum since its start sends such batches too, and that is where a loss is likeliest.

**Tests.** `TestAFollowerOfAnEarlierReleasesMembersFollowsItsOwnHistoryAfterATrim` in `feed`, and `TestOnlyAMemberOfAnEarlierReleaseExcusesAFloorWithNoMark` in `follower`.

**Cost.** Such a router can miss a loss after a trim, as one of a98e576 does.
