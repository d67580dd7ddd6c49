# A restore offered a stream's successor as an orphan

**Found by** an independent, model-run test.

**How it showed.** A stream committed once after the backup, and the restore had no router. The growing successor was under `orphans`, and adding it gave 40 rows for 30.

**Cause.** Only a segment with times was compared with the listed ones.

**Fix.** A growing segment is `doubtful` if its table lists a growing one that no server is known to keep.

**Test.** `TestNoOrphanIsTheSuccessorOfAListedStream`.

**What that left.** It did not help while a server that missed the commit kept the listed one. A compaction's output with no times, or in a new partition, was still offered beside its input.

**Second fix.** A segment is an orphan only if a [current server](restore-offers-replaced-segments.md) keeps every listed segment that shares a time with it, in any partition. One with no times shares them all.
The last version then had both. See `TestNoOrphanWithNoTimesHasReplacedAListedSegment` and `TestADropPutsInDoubtWhatSharesItsTimesInAnyPartition`.

**Cost.** A plain add with no times is `doubtful` beside a plain drop. We had once declined the fix for that, but a writer may compact by just those two changes.
