# Django's Now and Round were rejected

**Found by** an independent, model-run tester.

**How it showed.** `Now()` is `STATEMENT_TIMESTAMP()`, and `Round` of a float casts it to `numeric(1000, 15)`. Both got DuckDB's errors.

**Cause.** DuckDB has no such function, and no precision over 38.

**Fix.** A connection tells the gateway when its statement came, and that takes the call's place. A greater precision is read as 38, so only a value that needs more fails.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** The scan does not take a statement with that call, as it takes none that reads its session.
