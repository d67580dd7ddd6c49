# A column that a join merges was taken for a third table's

**Found by** an independent, model-run tester.

**How it showed.** In `e, t JOIN r USING (region)`, a bare `region` was read from `e`. With `NATURAL JOIN`, a condition on it filtered `e` too.

**Cause.** The splitter took a merged name for the first source's that has it, and knew nothing of what `NATURAL` merges.

**Fix.** Servers run such a join only if the joins make one column of all that have the name, or the name is never bare.
A condition is a table's own only if no join could merge its bare names (`mayMerge`).

**Test.** `TestAMergedNameIsNotTakenForAThirdTables`. `TestGeneratedQueriesWithCollidingNamesAnswerAsOneDuckDBDoes` covers the kind.

**Cost.** Those statements fetch rows. So does more of a table that is `NATURAL` joined to a subquery, unless its conditions name the table.
