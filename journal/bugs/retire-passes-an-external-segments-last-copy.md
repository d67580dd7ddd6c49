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

**Limit.** An earlier release set no such label. Its `vouched` label counts in that place, but a segment that it forced onto an external server offline has neither.
`TestAServerIsNotRetiredOverASegmentThatAnEarlierReleaseForcedOffline` shows it. Labelling every table at the upgrade would close it, but would make `force` the habit in a mixed fleet.
The store could set the label when it refuses such a copy's unload, which covers a server that has run since the upgrade. That was not built.
