# A swap hid or doubled late rows

**Found by** an independent, model-run tester. Both were stated limits.

**How it showed.** Five rows came after the nightly job, and the swap took the table from 105 rows to 100. Five that a lagging producer wrote after the swap took it from 100 to 105. No answer had a mark.

**Cause.** The swap had both counts and did not compare them. Nothing told gateways which times had been built apart.

**Fix.** A swap that brings fewer rows than it takes, or takes a segment that states none, needs `--fewer-rows`. It records its period in the history's `x_swapped`, and a SQL server warns in each answer that reads a live row of such a time.

**Test.** `TestASwapSaysWhatIsInItsWay`, `TestASwapAsksWhatEachStreamHasAndALaterRowMarksTheAnswers`, `TestASealedLiveRowOfASwappedTimeMarksTheAnswers`.

**Cost.** A late row that the history lacks gets the warning too. On such a table, the first statement to read each new piece of a stream runs one more small query on it. On a busy machine, with a stream of 10,000 rows a second, a count every 250 ms took a median of 87 ms in place of 24. Counts in a row kept their median of 4 ms, and their 95th percentile went from 14 ms to 28.
