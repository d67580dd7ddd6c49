# A star with two replacements was refused

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** `SELECT * REPLACE (a + 1 AS a, b + 1 AS b)` was refused as syntax that DuckDB writes back differently. So was `RENAME`.

**Cause.** DuckDB keeps those lists, and that of `EXCLUDE`, in no order. The check that printing loses nothing compared them in order.

**Fix.** They are sorted as a statement is parsed.

**Test.** `TestSyntaxThatIsPrintedInAnotherFormIsAnswered`.

**Cost.** None.
