# A swap kept or took the wrong segments

**Found by** an independent, model-run tester, in three forms.

**How it showed.** The refusal advised `--keep` for a history file of two days, and the new day then counted twice beside it. `--keep` of a live segment also kept the history's segment of the same name.
And a source that was partitioned by another column came in, so queries by `keys` missed its rows.

**Cause.** `--keep` went by name in both halves, and its word was about the other half, not the new history. The check of partitions compared the function and the count alone.

**Fix.** A swap keeps only live segments. A conversion refuses a name that both halves have, and takes `TABLE/SEGMENT`. A source that names another column than the history is refused.

**Test.** `TestASwapSaysWhatIsInItsWay`, `TestAKeptLiveSegmentKeepsNoNamesakeInTheHistory`.

**Cost.** A history segment that straddles the period must be cut, or the period widened.
