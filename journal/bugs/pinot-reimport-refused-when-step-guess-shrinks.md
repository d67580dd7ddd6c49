# A hybrid Pinot table was refused its update when the guess at its step fell

An independent, model-run test of imports found it. With one committed segment, from 09:00 to 10:00, the stream's step was taken for a week. The next segment corrected that, and the store refused the shorter range as a loss of live rows.

**Cause.** The hour allowed for a change of clocks also passed values an hour apart as no weeks apart. And the store excused a narrower range with as many rows only if no new segment touched it, since it counted rows by runs of segments.

**Fix.** Values within one step must be equal: `TestValuesAnHourApartAreNotTakenForOneWeeks`. That alone is not enough, since any guess may fall as segments arrive.
So the store judges a segment that keeps its name and its count of rows in a narrower range apart from its neighbours: `TestASegmentWhoseRangeNarrowsBesideACommitLosesNoRows`.

**Cost.** One lookup for each segment that a live table gives up.
