# Skipping a file told a tenant of hidden rows' times

**Found by** a model that fixed [an earlier leak](failure-spells-a-hidden-value.md).

**How it showed.** A file's range counts every tenant's rows. A tenant could find its ends by halves: from `segments`, from `EXPLAIN`, or from a statement that fails on its own row only if that file is read.

**Cause.** Three things depended on which files were read: the counts, which of the tenant's own rows its SQL saw, and whether any server ran that SQL. The last shows with no row at all, by `error()` on a joined table. The tries for the newest rows also began at a file's edge.

**Fix.** Such a token gets no counts. Servers put the part's range beside the filter, inside its fence. A range that reaches no file is widened to the nearest. The tries go by the clock. [The decision](../hiding-which-files-are-read.md) has the options.

**Test.** `TestNoAnswerTellsATenantOfHiddenRowsTimes`, `TestATenantsNewestAndOldestRowsNeedNoFarSegment`.

**Cost.** A filtered statement of an empty range needs the nearest file. One for the newest rows may take four tries, and reads its whole range if the last 32 days have too few. Servers of 0.7 do not apply the range, so that way stays open until they are upgraded.

**What is left.** A statement's duration, and which ranges are refused while a file cannot be read: `TestARefusalForAMissingSegmentTellsATenantNothingOfItsTimes`.
