# A copy that 31564537 wrote off was unloaded after the upgrade

**Found by** a model that tested [an earlier fix](returned-copy-misses-a-later-namesake.md).

**How it shows.** Under that release, a segment is dropped while its server runs without its volume. After the upgrade its name is added again and compacted, and the result is lost. The volume returns, and its copy is unloaded.
So it is if that release leads only for the compaction.

**Cause.** That release keeps no names of vanished copies, and this one took no record for no doubt.

**Fix.** A copy with no entry and no segment is kept while any segment is lost. One that its session saw become unwanted, as after a failed change, goes as before.
We guessed, wrongly, that no mark made at the upgrade would do, since that release may lead again.

**Test.** `TestACopyThatTheLastReleaseWroteOffIsKeptWhileAnySegmentIsLost`.

**Cost.** An unrelated lost segment delays the unloads from a volume that returns. It also delays those of a failed change, if the server or the leader restarts first. A session keeps the ids that it has released, until they are unloaded.

**Later.** Drains and growing replacements got [a fix of their own](server-written-off-by-the-last-release-is-retired.md).
