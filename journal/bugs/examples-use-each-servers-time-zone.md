# The example engines used each server's time zone

**Found by** an independent, model-run test of the example engines.

**How it showed.** A DuckDB server in Bangkok put 23:00 UTC on the next day, and one in UTC did not, so their groups and filters differed. SQLite's `'localtime'` did the same.

**Cause.** Both take the zone from the machine.

**Fix.** Both engines use UTC. DuckDB's is set with `GLOBAL`, since a plain `SET` holds for one connection of the pool. Its calendar is fixed too, as its default may follow the locale; a Thai locale did not show that here.

**Tests.** `TestTimesAreReadAlikeInEveryZone` and `TestTheSQLiteExampleReadsTimesAlikeInEveryZone`.

**Cost.** SQL that relied on servers in one other zone must name it: with `AT TIME ZONE` in DuckDB, and as an offset in SQLite.
