# WHERE on an alias named "user" tested the text 'duckdb'

**Found by** an independent, model-run tester.

**How it showed.** `SELECT (SELECT ...) AS "user" FROM events WHERE "user" = 'u1'` had no rows.

**Cause.** Items with subqueries were left out of the servers' query, on the belief that a use of their aliases would then fail to bind.
The name found another meaning: a keyword, or an earlier alias.

**Fix.** An alias that is used stays, on an expression that WHERE cannot take.

**Test.** `TestAnAliasThatServersLackKeepsItsMeaningInWhere`. `TestGeneratedQueriesWithCollidingNamesAnswerAsOneDuckDBDoes` covers the kind.

**Cost.** Those statements fetch rows, as with any other alias.
