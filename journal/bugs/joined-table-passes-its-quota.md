# A table that servers joined counted against no quota

**Found by** an independent, model-run tester.

**How it showed.** At `client_quota_qps=1`, 20 of 20 joins to the table were answered.

**Cause.** The router meters a query's table, and a joined one is named only in the payload.

**Fix.** `send` takes each joined table from the same buckets, through `Router.Meter`. Not joining such a table on servers would have refused large joins that are answered today.

**Test.** `TestATableThatServersJoinCountsAgainstItsQuota`.

**Cost.** Joins to a table with a quota can now get `over_quota`.
