# A capitalized item was taken for its column

**Found by** an independent, model-run tester.

**How it showed.** `SELECT date_trunc('month', date) AS "Date" … GROUP BY "Date"` gave 60 days for 2 months. A `WITH` query "Sales" hid the table `sales`.

**Cause.** DuckDB matches names in any case, and only `ORDER BY` had been mended for that.

**Fix.** [Each name is resolved once](../resolving-names-once.md). Exact spellings come first in every clause, and the item is sent as its position.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** A statement that uses both such a `WITH` query and the table is refused. So is a `NATURAL` join of names that differ only in case.
