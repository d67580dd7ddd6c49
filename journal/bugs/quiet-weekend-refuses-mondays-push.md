# A push after a quiet day was refused

**Found by** an independent, model-run test of hybrid tables, in 13 of about 130 random runs of 11 days, all on streams that are quiet at weekends or sparse. a98e576 does not have it.

**How it showed.** The stream had no rows for a day. The next day's push got 409 and was told which `whole_from` to set. Retention could be refused until the push after that. No answer was wrong.

**Cause.** It was the price of [refusing a push over an outage](reimport-keeps-whole-from-before-the-live-half-starts.md). The store tells a quiet time from an outage only
by counts of rows, which it cannot compare while a segment is growing or crosses the pushed day's end.

**Fix.** It need not tell them apart. The boundary lies in the hole, so [it moves to the hole's end](outage-is-read-from-the-live-half.md), which is right for both.

**What stays.** The push is still refused if some partitions have committed since the hole and another has not, since that one's growing segment may have rows in it.
`TestAPushAfterAQuietDayWaitsForNoPartitionsCommit` is expected to fail. A late push of the day on which the hole begins is refused too, if the counts differ. To accept either would hide an outage's rows.

**Tests.** `TestAPushAfterAQuietDayNeedsNoWholeFrom`. The audit no longer excuses the refusal where every live segment is sealed and the halves are partitioned apart: `TestAnOutageAtTheBoundaryExcusesNoRefusalOfAPush`.
