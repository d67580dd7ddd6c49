# A `WITH` query of averages could not be joined to itself under other names

**Found by** a model that compared statements with PostgreSQL 15 on a cluster. `SELECT round(mean / earlier, 2) FROM s JOIN s e(j, earlier) ON j = k - 1` failed, and named a hidden column as ambiguous.

**Cause.** Each use of `s` has the same [hidden columns](../all-of-a-quotients-digits.md). A column that was written without its source got hidden ones without it too.

**Fix.** A hidden column is named with its source.

**Test.** `TestEachUseOfAWithQueryCarriesItsOwnDigits`.
