# Equal quotients tied, where PostgreSQL tells them apart

**Found by** a model that compared statements with PostgreSQL 15. There `4 / 3.0` has 16 places and `16000 / 12000.0` has 20, so they sort, group and compare as two values. A large deviation has no places at all.

**Cause.** Every quotient had 18 places here, and a deviation was a double.

**Fix.** [PostgreSQL's own division](../postgresqls-division.md), as functions of every DuckDB and of the scan. A double that is rounded at a half is refused at any size.

**What was left.** Numbers that differ in PostgreSQL only past 18 places, or past a double's digits, could still tie after a function such as `abs`, or in a `UNION`. [Deciding only by full forms](../numerics-in-full.md) closed that.

**Tests.** `TestPostgreSQLsDialect/ties`, and the section on last digits of quotients in `statements.txt`. `TestNearTiesAreDecidedAsInPostgreSQL` has the rest.
