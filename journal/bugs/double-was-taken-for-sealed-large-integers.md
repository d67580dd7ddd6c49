# `DOUBLE` was taken for sealed large integers

**Found by** an independent, model-run tester.

**How it showed.** After `--types` made such a column a `DOUBLE`, statements that read it failed, and no `DECIMAL` could be given.

**Cause.** DuckDB's union of the two types counted as a widening.

**Fix.** It is refused for an inferred column that has had an integer past 2^53. Nothing records that of a declared column, which still takes it.

**Test.** `TestDoubleIsRefusedForAColumnThatHasSealedALargeInteger`.
