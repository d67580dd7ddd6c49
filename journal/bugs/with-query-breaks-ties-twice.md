# A WITH query had other rows in a subquery of WHERE

**Found by** an independent, model-run tester.

**How it showed.** With `row_number()` over ties, 45 rows had both `rn = 1` and `rn > 1`.

**Cause.** A subquery that is answered first ran its own copy of the WITH query, and DuckDB planned the two differently.

**Fix.** Before such a subquery runs, each WITH query that it shares and that is not row by row is stored in a temporary table, which all uses read (`split/once.go`).
Never answering those subqueries first would have refused large statements that are right today.

**Test.** `TestAWithQueryBreaksItsTiesOnce`.

**Cost.** The stored rows take the gateway's `--memory`.
