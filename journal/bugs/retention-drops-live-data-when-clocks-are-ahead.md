# Retention dropped live data when the clocks and some data were ahead

**Found by** the project's own earlier runs.

**How it showed.** The balancer's and a member's clocks were a year ahead, and one segment was dated 100 days ahead. Retention counted 30 days back from that segment, and dropped today's data.

**Cause.** Only the clock kept a misdated segment from counting as the newest. The bug was long thought to have no fix, since "one segment is misdated" and "ingestion
paused for 100 days" give the same table. But both can be held.

**Fix.** A segment is dropped only if its table's dates go on for a whole period after it with no leap. A date is a start or an end. A leap is a step from one date to the next
that is over a tenth of the period, and over twice the table's usual step. The usual step is the fourth longest, or the median in a table with under seven.
So the data before a leap expires as if nothing came after it, whatever any clock says. The balancer names the leap, and `tidemark balance --force` says that it was a pause.
The same holds where a live half gives up a day because its history would not keep it either.

**Tests.** `TestRetentionKeepsLiveDataWhenClocksAndSomeDataAreAhead`, `TestDataBeyondALeapMakesNothingBeforeItDue`, `TestALeapInAHistoryGivesUpNoLiveDayThatItLacks`, and for the other side `TestATablesUsualStepsAreNoLeaps`.

**Weighed, and not built.**

| Rule | Why not |
| --- | --- |
| The cutoff advances no faster than a monotonic clock | A restart forgets that clock, and a reboot is when a date goes wrong. A single run has seen no time pass. |
| Count from the second newest segment | A writer with a wrong date makes more than one. |
| Count only the time that segments cover | A table with one day a week keeps seven periods, and one wrong end covers a year. |
| Leave the leap out of the count, and add up both sides | A writer that goes on misdating beside a sound one ages the live data twice as fast, and then all of it. |

**Cost.** After a long pause in ingestion, the last period before it stays, and is reported, until one run with `--force`. Data that is dated far in the past stays likewise.
When a table has something due, the balancer reads all of its dates, at most once a minute.

**What remains.** With both clocks ahead, dates that run ahead in the table's usual steps are time passing, for all that anyone can see. Four or more leaps of like size make such steps usual.
A step of under a tenth of the period makes data due that much early.
