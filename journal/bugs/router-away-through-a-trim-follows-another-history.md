# A router that was away until after a trim followed a store that had lost changes

**Found by** reading, while fixing [the restarted router](restarted-router-follows-another-history.md).

**How it showed.** A router served a change and went down. The store came back from an old disk, went on, and trimmed its log past the router's floor. The router returned,
fetched a checkpoint, and overwrote the last copy of the change.

**Cause.** After a trim the store had no hash at the router's version, so a fork looked like any long absence.

**Fix.** An append that does not follow the same process's last one begins a *stint*, and writes its first position to a key that is never trimmed, in the same transaction. A store
that has gone back must issue the lost versions in another stint. While the log has a router's floor, a member gives it a *mark*: a version, and the stint that it is in. The router keeps that in its floor file.
After a trim, the member compares the mark with its own, and a difference is a fork. An election alone changes no earlier version's stint.

Keeping a hash for every version would be exact, but takes 8 GB a day at 6,000 changes a second. Recording the sequencer's terms would do as well as stints, but the log can tell a stint by itself.

The first version compared with the stints as last read, and its test failed: the store had gone back under a running member, as an external etcd can. A member now uses only a read from after the session began,
and until then the router counts no proof from it.

**Tests.** `TestAFollowerThatWasAwayUntilAfterATrimFollowsNoOtherHistory` in `feed`, and `TestARouterThatWasDownFromALossUntilAfterATrimFollowsNoOtherHistory` in `test/feed`, with a real old disk.
`TestAFollowerThatWasAwayThroughAnElectionAndATrimFollowsItsOwnHistory` shows that there is no false alarm.

**Cost.** About 130 bytes in etcd for each election, kept for good. About 12 bytes in each question, and in each answer while versions change. A router that returns after a trim may wait 0.4 s longer for its proof.

**What remains.** The mark trails the floor by about half a second, as the floor file trails what is served. If a router's last half second is all that the store lost, and it stays away until after the trim, it follows.
So does one whose floor was written by an earlier release, or whose store went back and on under one.
Refusing whenever a stint begins between the mark and the floor would close the first case. But an election just before a router went away looks the same, and that router would then refuse a sound store
until an operator deleted its files. `TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim` shows the case, and is expected to fail.
