# A large or nearly zero numeric was rounded by its last digits

**Found by** a model that compared statements with PostgreSQL 15. Over a hundred rows, `sum(floor(n / 7.0 * 7 - n))` was -44 for -43, and `floor(sqrt(n) * sqrt(n))` near two million was off by 24 in all.

**Cause.** [The guard](last-digits-decide-a-comparison.md) measured the distance to a step in doubles, so it looked only between a tenth of a step and a million steps.

**Fix.** A `DECIMAL`'s distance is taken from its own digits, at any size and at zero. `floor`, `ceil` and `trunc` of a double are guarded at any size, by a share of the value.

It left equal quotients, and `round` of a double past a million steps. [A later fix](equal-quotients-tied.md) took those.

**Test.** `TestPostgreSQLsDialect/digits`.
