# A streamed answer ignored PostgreSQL's dialect

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** A refusal that a row raised ended the answer with DuckDB's raw error. An answer whose quotients needed doubles was not streamed at all, so it had the limits of one that is held.

**Cause.** The stream began outside the function that translates errors and rewrites doubles as numerics.

**Fix.** A stream does both for each batch. If doubles turn out to be needed after rows have left, it ends with a refusal that says to use `float8`.

**Test.** `TestPostgreSQLsNumbersAndRefusalsHoldInAStreamedAnswer`.

**Cost.** Rows in doubles are copied once more.
