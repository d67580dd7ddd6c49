# Splitting renamed inner columns

**Found by** an independent, model-run tester.

**How it showed.** In `WITH a(seen) AS (SELECT e.region, t.region ...)`, the second became `region_1`, so WHERE read an alias in its place.
A subquery's bare `current_date` was named for the cast that replaced it, which showed in `to_json(t)`.

**Cause.** A `SELECT *` stood between the query and its new names. The keyword's replacement had no alias.

**Fix.** The names go on the subquery itself, and a keyword that is selected keeps its name as an alias.

**Test.** `TestAnInnerColumnKeepsItsName`. `TestGeneratedQueriesWithCollidingNamesAnswerAsOneDuckDBDoes` covers the kind.

**Cost.** None.
