# A router that came back for a moment refused a sound store for good

**Found by** an independent, model-run test of the feed.

**How it showed.** A router was cut off through an election and 10,000 changes. Its link came back for half a second, and went again until the log was trimmed.
From then on it took no change, and told the operator to restore a store that had lost nothing.

**Cause.** [The prints](router-away-through-a-trim-follows-another-history.md#the-versions-between-the-mark-and-the-floor) cover a stint's first 4,096 versions. A floor past them, with a mark from before the stint, was taken for lost.
That seemed to need 8,000 changes a second. But every catch-up moves the floor so far at once, and the mark follows only with the next proof.
A power cut, a kill or an exit just after a catch-up left the same floor on disk.

**Fix.** A member reports another history only where a hash, a print or a mark differs.

**Test.** `TestAFollowerWhoseMarkIsFromBeforeAnElectionFollowsItsOwnHistoryAfterATrim` in `feed`. Its cases had stopped at exactly 4,096 versions.

**Cost.** Such a router did not notice, after a trim, a loss that began after its mark and over 4,096 versions before its floor.
The refusal came back once [a catch-up moved the mark too](router-caught-up-without-a-quorum-follows-another-history.md).

`TestAFollowerThatReturnsBrieflyAfterAnElectionFollowsItsOwnHistoryAfterATrim` has every case, with a follower that is cut off, catches up and leaves with no mark from any answer.
The first test writes the floor by hand. Its two cases past the prints are expected to fail: a member cannot tell them from a loss, and they now take 4,096 versions within 200 ms of an election.
