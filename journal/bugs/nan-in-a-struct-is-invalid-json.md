# NaN in a struct was sent as invalid JSON

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** node-postgres failed the whole query.

**Cause.** Only numbers and arrays went through `StrictJSON` on the PostgreSQL port.

**Fix.** Every nested value does.

**Test.** `TestPostgreSQLsProtocol/forms_of_results`.

**Cost.** One more pass over such values.
