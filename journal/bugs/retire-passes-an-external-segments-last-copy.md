# A server was retired with an external segment's last copy

**Found by** reading what [the fix for drains](drain-passes-a-server-that-does-not-answer.md) had left.

**How it showed.** A segment was forced onto an external server offline, and later set online there. Its old server kept the last real copy, unlisted. `retire_server` asked for no `force`.

**Cause.** A server that is retired is stopped, so it cannot be asked. The placement did not tell such a segment from one that only ever had a writer's word, so retiring passed over both.

**Fix.** A change that takes a segment from registered servers to external ones alone labels those `entrusted:TABLE`. So does a switch, and a move on to another external server.
Retiring is refused while a segment of that table is on external servers alone, and its old copies may not be unloaded. The label [came to stand for the table](revert-brings-back-an-external-server-without-its-label.md), whichever server carries it.

**Not chosen.** Refusing over every external segment would make `force` the habit in a mixed fleet. One label for all tables failed an existing test, in which an unrelated table shares the external
server. A mark on each segment would be exact, but changes the stored format. A mark on the old server misses a copy that was unlisted already.

**Tests.** `TestAServerThatKeepsAnExternalSegmentsLastCopyIsNotRetired`, and `retire_unlisted.txt` in `internal/store/ops`.

**Cost.** While such a segment stands, retiring any registered server needs `force`. The label [came to name its segments](drop-of-a-shared-segment-blocks-every-retirement.md).

## A segment that an earlier release forced offline

a98e576 set no such label. Its `vouched` label counts in that place, but a segment that it forced onto an external server offline had neither, so its old server was retired without `force`.

**Fix.** Only the server knows, so it is doubted until it has spoken. An earlier release's segments are known by their small ids. While one is on external servers alone that are not vouched for,
a server is retired only if its record has `keeps:earlier`. The roster sets that once the server, verified in this term, says in a beat that it has no released copy with such an id.
A store with no such segment at the start of a term marks nothing.

**Not chosen.** Labelling every table at the upgrade would make `force` the habit in a mixed fleet. Labelling when an unload is refused misses a server that has not run since the upgrade.

**Tests.** `TestAServerIsNotRetiredOverASegmentThatAnEarlierReleaseForcedOffline` and `TestOnlyAnEarlierReleasesSegmentsAreHeldAgainstAnUnmarkedServer` in `internal/store/ops`, and
`TestAServerIsMarkedOnceItKeepsNoUnlistedCopyFromAnEarlierRelease` in the roster.

**Cost.** In such a store, each server's record changes once, and a server that has not run this build needs `force` to retire. A beat has ten more bytes, which an earlier member ignores.

**Limit, from reading.** An earlier member that leads again in the middle of an upgrade, and forces a segment offline then, notes nothing either. A segment that is given new content has a new id, so its old content is not protected.
