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

## The versions between the mark and the floor

The mark trails the floor by about half a second. If those versions were all that the store lost, the mark still agreed, and the router followed.

Refusing whenever a stint begins between the two would close that. But an election just before a router went away looks the same, and that router would refuse a sound store
until an operator deleted its files. The router cannot compare the stint's first hash either, since a batch brings only its last.

**Fix.** Such a floor is always near the start of a stint. So each of a stint's first 4,096 versions has 4 bytes of its hash written for good, in the transaction that appends it, and a member
compares the floor with that. If the floor is further in, only the mark is compared. [Refusing there](router-that-returns-briefly-refuses-a-sound-store.md) failed.

**Tests.** `TestAFollowerWhoseMarkIsFromBeforeALossFollowsNoOtherHistoryAfterATrim` and `TestAFollowerWhoseMarkIsFromBeforeAnElectionFollowsItsOwnHistoryAfterATrim` in `feed`,
and `TestTheLogTellsItsOwnPositionsFromOthersWhereAStintOpens` in `changelog`.

**Cost.** Up to 64 keys and about 30 kB in etcd for each election, kept for good, and a third key in each append meanwhile. Each member reads the last stint's five times a second.

[Marks with every batch](router-caught-up-without-a-quorum-follows-another-history.md) later closed the gap past the prints.
