# A Pinot stream's segment was skipped within its last month

**Found by** the project's own earlier runs.

**How it showed.** A stream's time column counted months. A segment's range ended a day into its last month, so a query that started later in that month skipped it.
Columns of weeks, or of five minutes, fared likewise.

**Cause.** Pinot's end time is the column's last value. Its source (`SegmentZKMetadataUtils`) records the raw value only for uploaded segments, so that
of a committed one does not show the step. The importer guessed at most a day, an hour, a minute or a second.

**Fix.** A column is the same in all of a stream's segments, so each of their first and last values rules out the steps that it is not on. The longest that is left
counts, if it is longer than the guess from the segment alone. The steps tried are a year, six and three months, a month, a week, and the even parts of a day, an hour and a minute, in any time zone.

**Tests.** `TestAStreamSegmentWithAColumnOfMonthsCoversItsLastMonth` and `TestAStreamSegmentCoversTheLastStepOfAnyUsualColumn`.

**Not chosen.** Judging each segment alone: every segment of one day would last a week. Reading the schema: a sixth file, whose granularity need not describe the values.

**Later.** [Other steps](pinot-stream-with-an-odd-step.md) are tried too. Pinot's own pruner (`TimeSegmentPruner`) ends every range at the last value.

**Cost.** While a stream shows few distinct values, its ranges are too long, and a later import shortens them. That reloads nothing where segments have a checksum.
