# Imported consuming segments hid the history's last day

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** The live half had only a consuming segment, of a stream that had just begun. A query for the history's last day was
complete, with 0 of 100 rows.

**Cause.** A live half with no ranges was taken to go back for ever, so the boundary stayed a day before the history's end.

**Fix.** The importer notes when the consuming segments were made, and states that as the hybrid table's `whole_from`. If the live half has
committed segments and no metadata, the halves are not joined.

**Tests.** `TestPinotsImportKeepsAnswersRight`, "a new stream hides none of the history".

**Not chosen.** `boundary_lag=0` would outlive its reason, and hide rows at each later push that is half done. Marking the segments as
growing would ask Pinot's servers for progress that they do not report.

**Cost.** A join needs both halves' metadata. A stream that replayed older rows is read only from when it began, until the history has moved
on.
