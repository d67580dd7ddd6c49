# A server was retired with an external segment's last copy

**Found by** reading what [the fix for drains](drain-passes-a-server-that-does-not-answer.md) had left.

**How it showed.** A segment was forced onto an external server offline, and later set online there. Its old server kept the last real copy, unlisted. `retire_server` asked for no `force`.

**Cause.** A server that is retired is stopped, so it cannot be asked. The placement did not tell such a segment from one that only ever had a writer's word, so retiring passed over both.

**Fix.** A change that takes a segment from registered servers to external ones alone labels those `entrusted:TABLE`. So does a switch, and a move on to another external server.
Retiring is refused while a segment of that table is on external servers alone, and its old copies may not be unloaded. The label [came to stand for the table](revert-brings-back-an-external-server-without-its-label.md), whichever server carries it.

**Not chosen.** Refusing over every external segment would make `force` the habit in a mixed fleet. One label for all tables failed an existing test, in which an unrelated table shares the external
server. A mark on each segment would be exact, but changes the stored format. A mark on the old server misses a copy that was unlisted already.

**Tests.** `TestAServerThatKeepsAnExternalSegmentsLastCopyIsNotRetired`, and `retire_unlisted.txt` in `internal/store/ops`.

**Cost.** While such a segment stands, retiring any registered server needs `force`. So it does for the same table's other segments on external servers.

## A segment that an earlier release forced offline

a98e576 set no such label. Its `vouched` label counts in that place, but a segment that it forced onto an external server offline had neither, so its old server was retired without `force`.

**Fix.** A server that holds nothing when it first registers with this release gets the label `keeps:tracked`. Only for such a server can the tables' labels be complete. Any other is refused over every segment
that is on external servers alone and whose copies may not be unloaded, as the drain of a silent server is.

**Tried, and undone.** The earlier release's segments were known by their small ids, and a server was cleared once it said in a beat that it kept no such copy. An independent, model-run test retired a last copy in two ways: the server ran once while
its volume was away, or the segment was given new content, and so a new id. And after the revert of a drop that a98e576 made, no server was ever cleared, so a new one needed `force`. The present rule rests on neither ids nor an old server's word.

**Not chosen.** Labelling every table at the upgrade would hold new servers back too. Labelling when an unload is refused misses a server that has not run since the upgrade.

**Tests.** `TestALastCopyThatAnEarlierReleaseLeftUnlistedIsNotRetired` in `test/upgrade`, on real processes of both builds, and `TestAServerIsNotRetiredOverASegmentThatAnEarlierReleaseForcedOffline` in `internal/store/ops`.

**Cost, still open.** While any segment is on unvouched external servers alone, a server from before the upgrade needs `force` to retire, even an empty one. `force` skips the other checks too, so drain first.
`TestAnEmptyServerFromBeforeAnUpgradeIsRetiredBesideExternalSegments` expects that.

**Still open.** An earlier member that leads again in the middle of an upgrade notes nothing if it forces a segment offline from a server that has only just joined. A server that was retired once passes for new if it
returns with its volume away, or without a restart, since released copies are not in the count that it gives.
`TestAServerThatPassesForNewIsNotRetiredWithALastCopy` in `test/upgrade` is expected to fail, for the earlier member and for the volume. The return without a restart is known only from reading.
