# An import misses a rebuild from before its start

**Found by** an independent, model-run test of a fix.

**How it showed.** An import and a guarded rebuild each removed rows that they shared, which left 100 of 110. The file lacked the rebuilt segment. The rebuild had committed between the file's base and the import's start, or one of the segments had no range. 31564537 does the same.

**Cause.** A rebuild of a segment that the file does not name conflicts only while the import runs, and only by ranges.

**Fix.** Every guarded rebuild since the file's base counts, if it took a segment that [may share rows](../rows-in-common.md) with one that the import takes. One in another partition no longer does.

**Test.** `TestAnImportAndARebuildBothCommitOnlyIfWhatTheyTakeCanShareNoRow`.

**Cost.** In a table with no ranges or partitions, any guarded rebuild since its base refuses an import that replaces or prunes.
