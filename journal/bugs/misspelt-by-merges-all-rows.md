# A misspelt `by` put all rows in one group

Found by the project's own earlier runs. `{"by":["pgae"],"sum":["views"],"min":["page"]}` was `complete`, with two pages as one row.

**Cause.** The merge suspected a misspelling only if the rows also had a column that it did not name. That spared engines that leave nulls out, on a
day when a column is all null.

**Fix.** If there are rows, and none has one of the `by` columns, the merge refuses with 422. The two cases cannot be told apart, and a refusal is
better than a wrong grouping. A misspelt `sum`, `min` or `max` gives a null that shows, so those keep the rule of two signs.

**Test.** The last scenario of `internal/query/merge/testdata/scenarios.txt`. The slow merge in `slow_test.go`, which the fast one is compared with,
has the rule too.

**Cost.** Upgrade step: an engine that leaves nulls out of its rows must write them in `by` columns, or a query in which one is all null is refused.
