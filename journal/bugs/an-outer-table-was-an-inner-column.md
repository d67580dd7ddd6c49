# An outer table was taken for an inner JSON column

**Found by** an independent, model-run tester.

**How it showed.** In a subquery on a table with a JSON column `device`, the outer table's `device.id` was read as a field. Counts were 0 for 20.

**Cause.** Both the dialect and DuckDB tried each scope's columns before the next scope's sources.

**Fix.** [Each name is resolved once](../resolving-names-once.md). Where a source's name could be mistaken, all sources are sent under made-up names.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`, and `TestSharedNamesMeanWhatTheyDoInPostgreSQL`.

**Cost.** Such a statement is rewritten twice.
