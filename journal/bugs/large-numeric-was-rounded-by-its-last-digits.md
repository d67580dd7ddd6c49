# A large or nearly zero numeric was rounded by its last digits

**Found by** a model that compared statements with PostgreSQL 15. Over a hundred rows, `sum(floor(n / 7.0 * 7 - n))` was -44 for -43, and `floor(sqrt(n) * sqrt(n))` near two million was off by 24 in all.

**Cause.** [The guard](last-digits-decide-a-comparison.md) measured the distance to a step in doubles, so it looked only between a tenth of a step and a million steps.

**Fix.** A `DECIMAL`'s distance is taken from its own digits, at any size and at zero. `floor`, `ceil` and `trunc` of a double are guarded at any size, by a share of the value.

**What is left.** Both are wrong answers by the dialect's rule, and `TestPostgreSQLsDialect/known_differences` shows them.

| Case | Why it is not refused |
| --- | --- |
| Values that are equal here, and not in PostgreSQL, which chooses a quotient's places by its operands' first digits | Nothing in a value says that it was cut. To refuse every tie of quotients would refuse `ORDER BY avg(x), name`. |
| `round` of a double past a million steps | At a billion steps, one row in 50,000 seems to lie on a half by chance, so a plain `round(x, 4)` of a large table would be refused. |

**Test.** `TestPostgreSQLsDialect/digits`.
