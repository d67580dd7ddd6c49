# The page views example counted every view in an empty range

**Found by** an independent, model-run test.

**How it showed.** A query with `start` and `end` of 0 had every view of the table.

**Cause.** The example passed both on, and to a plan two zeros mean any time.

**Fix.** It refuses any empty range itself, as the stock router does.

**Test.** The page views example's test in `test/engine` sends that range.

**Cost.** None.
