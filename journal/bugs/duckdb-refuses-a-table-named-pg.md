# The DuckDB example refused a table named pg_orders

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A plain count was refused as naming a system view.

**Cause.** System views were known by four prefixes.

**Fix.** The engine asks DuckDB for their names. The query's own table is always allowed, since it hides any view of its name.

**Tests.** `TestATableMayBeNamedLikeASystemView`. `TestSQLLearnsNothingOfOtherTables` still holds.

**Cost.** None.
