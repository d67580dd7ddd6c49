# A segment from 31564537 was still skipped by another column's bounds

**Found by** the model that made [the first fix](segment-is-skipped-by-other-bounds.md).

**How it showed.** That release reverted a change of `--time`, and a count was 100 for 200. It still was after the upgrade.

**Cause.** The store judged only new changes.

**Fix.** Each term begins by looking for such segments, and takes away the partition that queries misread. It did so with ranges too, and now [takes away the table's time](upgrade-erases-true-ranges.md). A query then reaches the segment. Its server reads it, or refuses and asks for a `sync`.
An upgrade step could not do that, since both releases have one format, and the old one may lead again. A segment whose content names no column is left alone: a restore may have lost that content, and its range is then true.

**Test.** `TestASegmentThatTheLastReleaseCommittedIsNotSkippedByAnotherColumnsRange`. On a trial that 31564537 had written, the count was 100, then refused under the first fix, and 200 after a `sync`.

**Cost.** After an election, one pass over the SQL tables' segments, beside other work. Every statement on an affected table may be refused until it is synced. Nothing changes until a member of this build leads.
