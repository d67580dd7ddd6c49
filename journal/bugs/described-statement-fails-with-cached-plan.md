# A described statement failed on every run

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** With pgx, `SELECT n // $1 * $1` always got "cached plan must not change result type".

**Cause.** Columns are described with made-up values, and real ones can give another type of number.

**Fix.** Each number is sent in the type that the client was told, if that keeps every digit.

**Test.** `TestPostgreSQLsProtocol/described`.

**Cost.** A value that does not fit, such as a fraction of `date_part($1, ts)` for `epoch`, still gets that error, and needs a cast.
