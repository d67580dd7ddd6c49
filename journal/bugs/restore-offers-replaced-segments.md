# A restore offered a compaction's inputs beside its output

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** `am`, `pm` and the `day` that had replaced them were all under `orphans`. Adding those again gave 61 rows for 31.

**Cause.** One server's `kept` outweighed another's `released`. But a server forgets a release when it restarts, and one that was down never heard of it.

**Fix.** A segment is `doubtful` if any server has released it, if it shares a time and a partition with a listed segment or a newer unlisted one, or if a newer one has its name (`backup/rivals.go`).
One with no times is also `doubtful` beside any newer unlisted segment of its table, unless the last version is shown to have had it.

**What that left.** A segment was dropped while its server was down or cut off, or the server restarted afterwards. It was still an orphan, since "its change committed" was taken for "it stands".
We had argued that no fix could show the drop. That is so, but a fix need only show when there was none.

**Second fix.** The store gives each server a *summary*: a version, and a digest of the replicas that it shows on that server. A restore adds up what the server keeps. If that matches, and no later version is known, the server is *current*.
Only a segment that a current server keeps is an orphan. A digest needs no saved list of releases, and no rule about the order of messages.

The digest is left out while any table is staged, since servers keep staged copies too, and for a server that is leaving. It is saved only at a clean stop.
If every node in reach and `--above` missed the last versions, the orphans are those of the last version that is known, as a router's placement would be.

**Tests.** `TestNoOrphanMayShareRowsWithAnotherOrWithAListedSegment`, `TestNoOrphanIsAReplacedSegmentThatHasNoTimes`, `TestNoOrphanIsASegmentThatWasDroppedWhileItsServerWasDown`, `TestAServerCanSayWhatTheLastVersionShowsOnIt`,
and on real processes `TestARestoreOffersNoSegmentThatWasDroppedWhileItsServerWasStopped`.

**Cost.** Lost segments that were being moved, or that rightly overlap others, must be checked by hand. A summary is up to a second old, so if a store is lost while it is busy, most lost segments are `unknown`.
So are all if `--above` is too high. `once_listed` still says which of them committed. Each server gets a small message each second while versions change.
