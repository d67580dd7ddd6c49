# An instant's parameter had another date in its cast

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** In `tz >= $1 AND day <= $1::date`, an untyped time with an offset gave the date as written. PostgreSQL makes `$1` an instant, and gives its date in the session's zone.

**Cause.** DuckDB gives no type to a parameter whose places differ, so each place read the text.

**Fix.** Such a parameter's type is sought again without its later casts to `DATE` or `TIMESTAMP`. If it is then an instant, it is one everywhere. [Some cases stay open](instant-parameter-keeps-its-written-date.md).
`$1::time` is still open, and gives the clock as written. The same rule was tried for it, but DuckDB has no cast from an instant to `TIME`, so statements with no offset failed too.

**Test.** `TestPostgreSQLsProtocol/comparisons`.

**Cost.** Such a statement is bound once more as it is prepared.
