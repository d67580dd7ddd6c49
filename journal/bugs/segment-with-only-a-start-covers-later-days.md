# A history segment with only a start lets a cover pass later days

**Found by** a model that tested fixes on real processes. 31564537 has it too.

**How it shows.** A false cover passes days that were never pushed, with no `force`. A complete answer had 300 rows for 500.

**Cause.** A segment with a start and no end counts for all of the covered time.

**Open.** We first counted such a segment for no time, which refused true pushes that state no end. To count it only for the live segment in which it starts would refuse a day's push over hourly segments.

**Test.** `TestASegmentWithOnlyAStartIsNoSignThatLaterDaysWerePushed`, which is expected to fail.
