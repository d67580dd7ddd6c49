# Nested subqueries took gigabytes outside `--memory`

**Found by** an independent, model-run tester.

**How it showed.** 45 levels around a large WITH query took the gateway past 2 GiB.

**Cause.** Each level held a deep copy of all below it, and the JSON of that copy as a key.

**Fix.** `Node.Map` copies only what changes. `settle` keeps a digest, and holds no copy of a subquery that is already written out.

**Test.** `TestNestedSubqueriesHoldOneCopyOfWhatIsInThem`.

**Cost.** None. Time still grows with size times depth, up to the timeout.
