# TRY_CAST refuses a phone number

**Found by** an independent, model-run test.

**How it showed.** `TRY_CAST($1 AS date)` refused the `varchar` `555-123-4567`. 31564537 gave NULL.

**Cause.** Any three groups of digits counted as a date that DuckDB could misread.

**Fix.** Groups that are too long for a date in any order are left to DuckDB. Text that may be a date, such as `12-25-2024`, is still refused. So is a parameter with no type, which the cast makes a date.

Text that resembles a clock, such as `host1:8080`, was refused too. Now a cast refuses only text that DuckDB would read as a time.

**Test.** `TestPostgreSQLsProtocol/varchar`.

**Cost.** None.
