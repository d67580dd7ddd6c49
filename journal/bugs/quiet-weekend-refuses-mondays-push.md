# A push after a quiet day is refused

**Found by** an independent, model-run test of hybrid tables, in 13 of about 130 random runs of 11 days, all on streams that are quiet at weekends or sparse. It is open, and a98e576 does not have it.

**How it shows.** The stream has no rows for a day. The next day's push gets 409 and is told which `whole_from` to set. Retention can be refused until the push after that. No answer was wrong.

**Cause.** It is the price of [refusing a push over an outage](reimport-keeps-whole-from-before-the-live-half-starts.md), where the history has rows that the stream missed. The store tells a quiet time from an outage only
by counts of rows, which it cannot compare while a segment is growing or crosses the pushed day's end. To accept the push would hide an outage's rows, so the refusal stays. To move the boundary past the hole instead [lost live rows, and was undone](outage-is-read-from-the-live-half.md).

**Test.** `TestAPushAfterAQuietDayNeedsNoWholeFrom` is expected to fail.

The same reader found that the audit excused such a refusal even where every live segment is sealed. Its rule now also asks for a segment that is being filled.
