# A guessed time step was too short

**Found by** an independent, model-run test of the Pinot import.

**How it showed.** A segment of days had one row dated 1970. Its range ended 1 ms into its last day, so a query within that day was complete
and empty. Days outside UTC were taken for hours.

**Cause.** A segment committed from a stream does not show its column's step (`SegmentZKMetadataUtils`). The guess was skipped if the start
was before 1971, and knew only UTC. The cases were built from Pinot's source at 210c295. No Pinot was run.

**Fix.** Such a start is left out of the guess. Ends that can both be midnight in some time zone give a day, of 25 hours outside UTC.
`end_slack` keeps the guess from moving a boundary.

**Tests.** `TestAGuessedStepIsNeverTooShortForAColumnOfDays`. One row of `TestTheLastValueCoversItsWholeStep` asserted an hour for such a
day, and was corrected.

**Limit.** The guess knows days, hours, minutes and seconds. A stream's column of months, or of five minutes, still ends after its last
value but before the end of its step.

**Cost.** Some segments of hours match queries for the day after them.
