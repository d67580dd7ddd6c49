# A hybrid table's boundary rested on a guess

**Found by** the project's own earlier runs, and shown in three forms by an independent, model-run test of streams.

**How it showed.** Complete answers lacked rows. (1) A commit sealed one late row, and the boundary fell back to where the stream had not yet begun. (2) With only growing segments the lag was not applied,
and a half-pushed day hid live rows. (3) The same with one partition lately sealed.

**Cause.** Routers guessed where the live table is whole from, afresh for each query, as its earliest start. A range bounds rows. It does not say that all rows of that time are there.

**Fix.** The hybrid table has a setting, `whole_from`, which replaces the guess. `hybrid.NoteWhole` writes it into any version that would make the guess too early, forced or not. It runs in the sequencer on the
finished delta, so a kept draft needs no second thought. For (2) and (3), a stream that has just begun and a day that is half pushed look the same. The store refuses to move the boundary past
the lag on that guess, and asks for `whole_from`. The script that showed the bug therefore stops at its join. With that join forced, (1) is right, and with `whole_from` given, so are (2) and (3). The third also needs `force`, for a hole in its history.

**Considered.** Refusing the late commit would stop ingestion. Refusing a boundary that moves back needs no setting, but leaves only `force`, which then gives the wrong answer. Writing the setting at every join, and at every drop,
would shut out every older router for nothing. So it is written only when it says something, and an older router is turned away only while its own rule gives another boundary.

**What cannot be known.** Whether a pushed period is whole, and whether a live table had late rows before it was joined. The manual says to set `whole_from` then.

A row that arrives below the boundary stays unseen, and no rule can change that. If the batch had it already, to read it counts it twice; if not, to skip it loses it. In a growing segment the two leave the same placement and the same reports.
Counts of sealed rows do not settle it either: a history that is rolled up, or rid of duplicates, always has fewer.

**Tests.** `TestTheLiveHalfIsReadOnlyFromWhereItIsWhole`, `TestTheLagIsNotGivenUpOnAGuessAboutGrowingSegments` and `TestTheStoreRecordsWhereALiveTableIsWholeOnceItsStartWouldMislead`.
`TestAFixedBoundaryHidesNoRowsOfAGrowingSegment` made the ambiguous join as its set-up, and gives `boundary_lag=0` now. The lab's and the audit's models read the setting from the log.

**Cost.** A fourth edition. A change to a live table's segments is applied twice in the sequencer. A backfill of the live table looks like late rows, so the history keeps those times until the writer lowers `whole_from`.
