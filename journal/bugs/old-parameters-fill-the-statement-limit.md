# Old parameters filled a connection's limit on statements

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** After 26 prepared statements had each run with 5,000 ids, the next was refused.

**Cause.** Each kept its first values, to check its columns' names later.

**Fix.** That check [needs them no longer](prepared-column-under-anothers-name.md), so none is kept.

**Test.** `TestPostgreSQLsProtocol/prepared`.

**Cost.** None.
