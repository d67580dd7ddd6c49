# A list of small decimals could not be sent in binary

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `[0.0000001]` was refused.

**Cause.** DuckDB's JSON has `1e-7`, and pgtype reads no exponent.

**Fix.** Such an item is written out in full.

**Test.** `TestPostgreSQLsProtocol/forms_of_results`.

**Cost.** None.
