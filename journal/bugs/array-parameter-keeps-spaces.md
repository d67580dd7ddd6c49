# An array parameter was read by the wrong rules

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `{eu, us}` missed the rows of `us`. `{null}` matched the text `null`, and `{a\,b}` matched `b`.

**Cause.** pgtype reads only what a PostgreSQL server writes, which is less than one takes.

**Fix.** `postgres/arrays.go` reads by PostgreSQL's rules for input.

**Test.** `TestPostgreSQLsProtocol/arrays`.

**Cost.** A malformed array, such as `{a,}`, is refused.
