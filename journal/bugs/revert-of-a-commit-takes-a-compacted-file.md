# A revert of a commit took a compacted live file

**Found by** a model-run tester.

**How it showed.** A file that was added and compacted within the range was dropped with no force.

**Cause.** Any segment that replaced another was taken to have a successor.

**Fix.** If a compaction absorbed a segment that came within the range, the returning segments must span it, unless it is tied to a commit. A growing segment may go when one returns to its partition: that revert had been refused both ways.

**Test.** `TestARevertOfACommitTakesNoCompactedLiveFileWithIt` and `TestARevertOfACommitTakesNoOtherLiveSegmentWithIt`.

**Cost.** None known.
