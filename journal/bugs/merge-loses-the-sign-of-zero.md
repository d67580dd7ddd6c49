# A merge of whole rows lost the sign of a zero

**Found by** an independent, model-run tester.

**How it showed.** A server's `float64` of -0.0 reached the client as 0.0, in a merge that only sorted.

**Cause.** A row in Arrow's format is kept as JSON, written from exact decimals, which have one zero. Arrow for the client was read back in the same way.

**Fix.** Both steps keep the sign in a whole row. Sorting and grouping still take the two zeros as one value, so a group's key, sum and extremes have no sign.

**Test.** `TestAWholeRowKeepsTheSignOfAFloatsZero`.

**Cost.** None. A cell had room for the mark.
