# After an election, a commit gave up the furthest growing copy

**Found by** a model that tested as a user. The release a98e576 has it, even with no election.

**How it showed.** A growing segment's furthest copy was unlisted, and its server was killed. After a change of leader, a stalled replica committed 115 of 711 rows without `force`. The server returned, and unloaded the rest.

**Cause.** The sequencer knew of unlisted copies only from the reports of its own term, and took a silent server to keep none.

**Fix.** A server's record names the growing segments that it keeps unlisted, in the label `keeps:growing`. Where there is no report, the goal of a commit, move, switch or revert counts those copies as up to date.
Every member notes an unlisting as it applies it, so a sequencer that fails before it has written the label leaves that to the next.

**Not chosen.** Counting every silent server as a keeper would stop a stream that replays old data, for as long as any server is dead.

**Tests.** `TestAnUnlistedGrowingCopyOnASilentServerOutlastsAnElection`, and `TestAStreamThatReplaysCommitsBesideADeadServerThatHasNoCopy` for plain use.

**Cost.** Moving a growing replica takes two more small versions. An election no longer lets a replaying stream commit past a dead server's unlisted copy: that needs `force`.

**Limits, from reading.** The label is missing if the server has been silent since a release without it unlisted the copy. It can also be missing if the server and every member stop in the moment before it is written.

**Open.** A server that returns without its volume reports no copy, and is believed. `TestACommitAwaitsAnUnlistedCopyWhoseServerReturnsWithoutItsVolume` expects that failure.
