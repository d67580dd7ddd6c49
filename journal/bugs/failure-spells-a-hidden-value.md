# Whether a statement fails spells a hidden value

**Found by** a model that checked whether `error()` can quote a row which a tenant's filter hides. It cannot, and neither could any function or cast in a sweep of 14 types.

**How it showed.** `SELECT max(error('x') AND code > $1) FROM plans` failed for `secres`, and gave false for `secreu`. Another tenant's row had `secret`.
So a search by halves gave the least and greatest value of any column, in a file that tenants share. A failing cast did as well as `error()`.

**Cause.** The filter's `LIMIT` stops conditions from going down, but lets a file's statistics come up. DuckDB drops a condition that those rule out, with what would fail beside it.

**Fix.** The filtered rows are united with an empty `unnest`, of which DuckDB knows no bounds. A lambda around each column worked too, but took 1.06 s of CPU to group 20 million rows, against 0.28 s.

**Test.** `TestATenantSeesOnlyWhatItsTokenGives`, `TestDuckDBKnowsNoBoundsOfFilteredRows`, `TestNoFunctionOrCastFailsForAHiddenRow`.

**Cost.** A filtered table's plan cannot use statistics. In three runs each on a busy machine, that grouping took 0.40 to 0.55 s, against 0.36 to 0.46 s.

**What was left.** A file that `--time` skips runs nothing, which told of hidden rows' times. [That has its own entry](skipping-tells-hidden-times.md).
