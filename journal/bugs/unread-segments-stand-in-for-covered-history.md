# Segments with no covered row stood in for covered history

**Found by** two model-run testers.

**How it showed.** With part of the next day pushed, the last covered day could be dropped: a complete 200 rows for 300. With one empty Parquet file in the history, a day that never came could be covered: 20 rows for 30.

**Cause.** The guards took any segment for evidence. The history's latest end counted segments past the boundary, and an empty file has no range, so it met every time. Retention of the live half had the second fault too.

**Fix.** Evidence is a segment that has an end, and meets the covered time in question. One with no end counts only if it comes with the cover, or if no segment of the history has an end.

**Test.** `TestHistoryPastTheBoundaryDoesNotStandInForTheLastCoveredDay`, `TestASegmentWithNoRangeIsNoSignThatADayWasPushed` and `TestAnEmptyFileDoesNotLetRetentionDropALiveDayThatTheHistoryLacks`.

**Cost.** A history whose segments state neither ends nor rows looks like one of empty files. A cover of it that brings no segment needs `force`.
