# A router that caught up from a member with no quorum followed another history after a trim

**Found by** an independent, model-run test of the feed. The last release has it too.

**How it shows.** A router caught up by 5,000 versions from a member with no quorum, and stayed for 10 s. While it was away again, the store came back from old disks, issued those versions again and was trimmed.
The router followed, and dropped the last copy of 5,000 acknowledged changes.

**Cause.** Any delta moved the floor, but a mark came only with a proof, which needs a quorum. A floor past the prints of a stint's first 4,096 versions was checked only as far as its old mark.
A router that left within half a second of any catch-up had the same floor, and one with no mark was not checked at all.

**Fix.** Every position that can become a floor is sent with a mark: each batch, and each answer, which is what checks a checkpoint. The mark belongs to the working copy, and moves to the floor
when that is served. So the router never has to ask whether a mark is of its own history: it came with a hash that the copy has.
A floor that neither mark nor print reaches is then no longer plain use, and is refused with its own message. Refusing it without the new marks [had stopped sound routers](router-that-returns-briefly-refuses-a-sound-store.md).

A member's reads of the stints may also overlap. One begun during an election could hang for 3 s, which is 18,000 versions on a busy store, just as a stint begins.

**Tests.** In `feed`, `TestAFollowerWithNoMarkNearItsFloorFollowsNoOtherHistoryAfterATrim`, and the case of 4,097 versions of `TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim`.
`TestEveryFrameThatMovesTheFloorMovesItsMark` and `TestAReadOfTheStintsThatHangsDelaysNoOther` hold the two parts. No false alarm is shown by `TestAFollowerThatCaughtUpFarIntoAStintFollowsItsOwnHistoryAfterATrim`,
and by the simulation, whose store has stints and no prints.

**Cost.** About 12 bytes in each batch, at its end, where earlier releases ignore them. A sound store is refused if it makes over 4,096 versions between an election and a member's next read of the stints, 200 ms later,
and a router leaves just then and stays away until a trim.

## Open: a floor that was saved with no mark

An earlier release's floor has only a version, and a checkpoint has no mark. The store gets the same words from such a router whether or not it has lost that version.
To refuse would stop routers at every upgrade, so it follows unless its checkpoint's hash or a print differs. That ends when it first catches up.
`TestAFollowerWithAnEarlierReleasesFloorFollowsNoOtherHistoryAfterATrim` is expected to fail, and `TestAFollowerWithAnEarlierReleasesFloorFollowsItsOwnHistoryAfterATrim` is the plain case.

**Closed later.** What was left open here went when [restores came to go by commands](../restore-by-command.md). Those tests now pass.
