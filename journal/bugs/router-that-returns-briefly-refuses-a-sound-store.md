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

**What that left.** Over 4,096 versions between an election and a member's next read of the stints still gave a floor that nothing could judge. A member now serves no more than that many past its last read (`hub/unmarked.go`).
To wait until a read covers the head could last for ever on a fast store, so the head that first had to wait is served as soon as a read covers it. More prints would only have moved the limit.

The first test wrote such a floor by hand. It now stops the members' reads, and the follower keeps whatever it is given. Its two cases past the prints failed before this fix.

Above 20,000 versions a second, or when a member has just caught up by over 4,096, deltas wait for the next read, up to 200 ms. A member that loses its quorum just then holds them until it has one again.
