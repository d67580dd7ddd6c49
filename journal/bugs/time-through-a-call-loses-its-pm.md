# A time loses its PM through a call, or is rewritten where it is text

**Found by** independent, model-run tests.

**How it showed.** `replace($1, '/', '-')::timestamp` read `03:00:00 PM` as three in the morning, and `trim($1)::date` read `11/04/24` as the year 11.
`SELECT $1::text ... WHERE ts = $1` sent `2024-03-02 03:00:00 UTC` back with no zone. Earlier patches refused `$1 = '' OR ts >= $1`, and `$1::text::date` with PM, which 31564537 answered.

**Cause.** A cast guessed from a list of calls whether the parameter reached it unchanged. One value served all the places that had no cast.

**Fix.** The text stays as it came, and each conversion reads what reaches it.

- A written cast has its operand worked out if that is a constant. Otherwise the operand is checked as the statement runs (`split/times.go`).
- Each other use of a time gets a number and a value of its own (`syntax.Separate`). A column of `VALUES`, or a list, is typed as one.
- AM and PM are read, which is simpler than to find each place that must refuse them.

**What failed.** To refuse a parameter that is both text and a time also refused optional filters.
To leave alone all text that DuckDB reads rightly broke `ts BETWEEN $1 AND now()`: the text is read rightly, but as another type than PostgreSQL's.
The check's own casts showed in the bound plan, and were blamed on the parameter, so that plan is made without checks.
A value that had been rounded up kept its digits, and its own cast then rounded it again. A run of 3,000 generated statements found that.

**Test.** `TestPostgreSQLsProtocol/each_use`, `TestTextThatIsLeftToDuckDBIsReadAsAParameterWouldBe`.
2,268 statements with values were also sent in four ways (libpq with no type and as `varchar`, JDBC, node-postgres), and compared with PostgreSQL, which was given the casts that it needs:

| Build | Same answer | Another answer |
| --- | --- | --- |
| 31564537 | 4,802 | 1,136 |
| Before | 4,126 | 513 |
| After | 5,760 | 74 |

The 74 are of two kinds. DuckDB casts a date to a time of day. And a parameter that is compared with a time, and also selected bare, can come back as a column of that type.

**Cost.** One more statement on the gateway for each cast of a call on text, and for separating the uses of doubtful times.
Text that is built from a column and a parameter is refused if it has PM. So is `tz = trim($1)` with a zone such as `PST`, which DuckDB reads rightly only in winter.
