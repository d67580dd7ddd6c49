# A history segment with only a start let a cover pass later days

**Found by** a model that tested fixes on real processes. 31564537 has it too.

**How it showed.** A false cover passed days that were never pushed, with no `force`. A complete answer had 300 rows for 500.

**Cause.** A segment with a start and no end counted for all of the covered time.

**Fix.** A start shows the live segment in which it lies, and those that end within 25 hours of it, which is the longest day. For more, the writer states an end, or sends the segment with its cover.
To count it for no time refused true pushes, and to count it for one live segment refused a day's push over hourly ones. To give it a range of a day let a first row at 09:00 vouch for the next day.

**Test.** `TestASegmentWithOnlyAStartIsNoSignThatLaterDaysWerePushed`.

**Cost.** A later cover or join over a segment that holds several days, and states no end, needs that end or `force`.
